# D142: regions move from one busy center node to the next, and overload each

**Status:** fixed.

**Found by** a run with twelve regions, made by a model.

**How it shows.** Six regions came to be at one node of five, and data reached 19 minutes old. No loss was seen.

**Cause.** A shipper waits 78 s for a delivery, and then tries again. If the node had finished meanwhile, it had dropped the upload, and refused. If it had not, it refused after another minute.
After any refusal the region went to the next node, and sent its backlog again. After a minute without progress another edge also took over, and did the same.

**Fix.** A region stays after the first kind of refusal. Once a delivery has taken 20 s it asks the node whether it is summing models. That counts as progress for up to six minutes.

**Cost.** A node that hangs while it sums keeps its regions for six minutes more. The fix has not run with twelve regions.

**What went wrong first.** The shipper counted the six minutes, so each edge that took over began them anew. The center node counts them now.

**Tests.** `TestARegionStaysWithABusyCenterNodeButLeavesAStuckOne` in `internal/link`.
