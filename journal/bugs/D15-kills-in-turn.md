# D15: edges that were killed in turn stopped all commits

**Status:** partly fixed: commits go on, but data can still pass three minutes.

**Found by** the project's own tests of [restarts](../chunks-and-owners.md#rolling-restarts) and [faults](../fault-check.md).

**How it showed.** In a simulation, two edges of five crashed in turn every 3 s. No window was committed for as long as that went on. So it was with each of six killed in turn, one every 8 s.

**Cause.** A commit needed the work of all tenures at once, and that was only in their memory. Besides, the partitions of a dead node go to those with the fewest.
That is always a node which has just restarted, and it died again before its replay was done.

**Fix.** Once a death has held up a sealed window, each tenure stores its work on that window as a checkpoint, which stands in for it if its node dies. Partitions that are done then stay done.
In the test, each window is now committed 19 to 26 s after its seal. And a node that has restarted twice more than most in 5 minutes takes over no partitions.

**Cost.** None without a fault. After a death between a seal and its commit, that window's chunks and fingerprints are written to three disks, and copied once in memory.

A death while the leader checks a finished model no longer undoes that either: new owners wait for the commit.

**What is left.** Some node must live through one replay, and the leader through one merge. A node that is short of disk or memory makes no checkpoint.
The first death after a seal still costs a replay, and a commit that evens out the tenures throws away what they had read ahead. So data passes three minutes while faults go on at full load, and [the plan of 32 faults](../drills.md) fails.

**What we tried.** Once a commit was 20 s late, all orphaned partitions went to the node that had the most, so that fewer deaths would matter. The test of six edges then passed, with a commit every 54 to 135 s.
But its shards read a cut in the same time whatever their share. With time by share, as on real cores, nothing was committed, and the rule would lengthen the replay after two ordinary faults. We did not keep it.

**Tests.** None shows what is left, but `test/drills/plan.py`, which is too long for CI. `TestADeathDoesNotUndoAModelThatIsMade` is in `internal/edge/leader`. In `test/sim`: `TestEdgesThatAreKilledInTurnStopNoCommit`, which failed before and now also holds data to three minutes after each kill, `TestACheckpointThatCannotBeReadIsReplayed`, `TestCheckpointsAreMadeThoughEtcdFailsAtFirst` and `TestEdgesThatKeepCrashingDoNotStopCommits`.
