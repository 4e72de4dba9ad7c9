# D17: the leader holds the whole spool

**Status:** partly fixed: the spool's alert could not fire during a cut, as it read figures that cross the link.

**Found by** an independent test of the center's storage, run by a model, and another of the operator's tools.

**How it shows.** With 21 edges the leader refused senders at 72% of the bound, and the spool reached 388% of the bound that was shown.

**Cause.** The node that stages a file keeps a copy (`node/store/placement.go`). The bound is read once, at the start.

**Tests.** Expected to fail: the script `center/spool_all_on_leader` in `test/cases`.
