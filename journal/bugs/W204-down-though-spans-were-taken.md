# W204: seconds in which spans were taken without a quorum can be marked as down

**Status:** open.

**Found by** a recorded test under faults after the last fixes, run by a model.

**How it shows.** Two of a region's three voters were away, and the other two edges went on acknowledging, never more than 0.5 s apart. They then joined their group again, and the window was marked `the region was down for 6 s` for good. No count was wrong. Commit 0f6d7e75 does the same in the simulation.

**Cause.** A node keeps its evidence that appends completed in memory, until a cut records it. Without a quorum there is no cut, and a node that rejoins or restarts starts without that evidence. The simulation has no mark if the edges do not rejoin.

**What a fix needs.** The evidence would have to outlast a rejoin, or be read from the arrival times in the segments, which also covers a restart. Neither was tried.

**Tests.** `TestSecondsInWhichSpansWereTakenWithoutAQuorumAreNotMarkedAsDown` in `test/sim` is expected to fail.
