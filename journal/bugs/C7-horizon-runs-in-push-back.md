# C7: a retry counted twice after push-back for the disk

**Status:** fixed.

**Found by** an independent review of the design, run by a model.

**How it showed.** 100 spans counted as 200, though the region took data for only 80 s between the two copies.

**Cause.** The horizon ran while nodes were over their disk budget, as it must to free fingerprints. Room came only when the oldest went, and those were the ones that the waiting resend needed.

**Fix.** While the horizon runs, a node reads the requests that it would refuse, and looks four of their spans or profiles up in the committed fingerprints. If half are there it takes the request (`edge/resend.go`). A resend adds no fingerprints.

**Cost.** Refused requests are decoded. Under a quota that work is rationed, so in a flood past the ration, on disks too small for the horizon to wait, a resend is taken only by chance at each try. So is one that is batched with mostly new spans. If it counts twice, its window says so.

**Tests.** `TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile` in `test/sim`, `TestSamplesHaveTheFingerprintsThatShardsTake` in `internal/span/record`; the case `review/horizon_runs_in_pushback`.
