# D28: one edge that could not reach two others made its region refuse requests

**Status:** fixed. 2416ff7 has it too.

**Found by** the control run of a test that cuts a leader from two edges.

**How it showed.** The edge that was cut did not lead. The region refused 10,562 requests on 2416ff7, and 11,933 after the fixes to leaders.

**Cause.** The leader judged a node only by its own path to it. Shards read from every holder and owners fetch from every shard, so work kept waiting on the cut paths,
25 s for a range and 40 s for a slot. The shards fell behind until they stopped intake.

**Fix.** Nodes try their paths while work is late, and report the bad ones. The leader gives no work to the few nodes that those have in common (`edge/leader/paths.go`).

**What was not enough.** With two edges cut from two others, one pair was set apart, but some of its segments had copies only within the pair. The other shards waited for those, and the region pushed back in one simulated run of ten.
So a shard now asks such a holder through the leader.

**Cost.** Up to 8 tries of 32 KiB each way every 2 s from each node, while work is late or a path is bad. A node that is set apart costs a replay, and its cores until the commit after its paths are sound.
If half the nodes would have to be set apart, none is.

**Tests.** `TestEdgesThatCannotReachEachOtherStopNoRegion` in `test/sim`, `TestFewNodesAreSetApart` in `internal/edge/leader`.
