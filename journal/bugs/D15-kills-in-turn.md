# D15: edges that were killed in turn stopped all commits

**Status:** partly fixed.

**Found by** the project's own tests of [restarts](../chunks-and-owners.md#rolling-restarts) and [faults](../fault-check.md).

**How it showed.** In a simulation, two edges of five crashed in turn every 3 s. No window was committed for as long as that went on.

**Cause.** The partitions of a dead node go to those with the fewest. That is always a node which has just restarted, and it died again before its replay was done.

**Fix.** The leader counts each node's restarts of the last 5 minutes. One that has two more than most takes over no partitions. It gets its share at the next commit, as before.

**Cost.** None.

**What is left.** A commit still needs a time as long as a replay and a merge in which no shard dies. Kills of all edges in turn can deny it that, and two faults close together at full load
can still take data past three minutes. Both need a checkpoint within the window, which was not tried. A new leader begins its count anew.

**What we tried.** Once a commit was 20 s late, all orphaned partitions went to the node that had the most, so that fewer deaths would matter. The test below then passed, with a commit every 54 to 135 s.
But its shards read a cut in the same time whatever their share. With time by share, as on real cores, nothing was committed, and the rule would lengthen the replay after two ordinary faults. We did not keep it.

**Tests.** `TestEdgesThatKeepCrashingDoNotStopCommits` in `test/sim`. Expected to fail, there too: `TestEdgesThatAreKilledInTurnStopNoCommit`, which kills each of six edges in turn, one every 8 s. No test shows the pause of intake after two faults.
