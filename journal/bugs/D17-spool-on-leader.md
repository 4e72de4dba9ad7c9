# D17: the leader holds the whole spool

**Status:** open.

**Found by** an independent test of the center's storage, run by a model, and another of the operator's tools.

**How it shows.** With 21 edges the leader refused senders at 72% of the bound, and the spool reached 388% of the bound that was shown.

**Cause.** The node that stages a file keeps a copy (`node/store/placement.go`). The bound is read once, at the start. The alert reads figures that cross the cut link.

**Tests.** Expected to fail: the scripts `center/spool_all_on_leader` and `operator/spool_alert` in `test/cases`.
