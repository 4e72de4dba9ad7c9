# W204: seconds in which spans were taken without a quorum can be marked as down

**Status:** fixed.

**Found by** a recorded test under faults after the last fixes, run by a model.

**How it showed.** Two of a region's three voters were away, and the other two edges went on acknowledging, never more than 0.5 s apart. They then joined their group again, and the window was marked `the region was down for 6 s` for good. No count was wrong. Commit 0f6d7e75 does the same in the simulation.

**Cause.** A node kept its evidence that appends completed in memory, until a cut recorded it. Without a quorum there is no cut, and a node that rejoined or restarted began without that evidence. The simulation has no mark if the edges do not rejoin.

**Fix.** While cuts are overdue, a node writes that evidence to a file twice a second, and its next run reports it (`edge/uptime.go`). See [the options](../outage-marks.md).

**Cost.** A crash still loses the last half second. A node that returns only after the others have recorded newer evidence is too late, and those seconds are marked.

**Tests.** `TestSecondsInWhichSpansWereTakenWithoutAQuorumAreNotMarkedAsDown` in `test/sim` failed before. `TestSecondsInWhichSpansWereTakenWithoutAQuorumOutlastACrash` kills the edges.
