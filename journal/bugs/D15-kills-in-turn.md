# D15: edges that were killed in turn stopped all commits

It was also reported as V16 and S8.

**Status:** partly fixed: commits go on, unless no edge lives through a replay.

**Found by** the project's own tests of [restarts](../chunks-and-owners.md#rolling-restarts) and [faults](../fault-check.md).

**How it showed.** In a simulation, two edges of five crashed in turn every 3 s. No window was committed for as long as that went on. So it was with each of six killed in turn, one every 8 s.

**Cause.** A commit needed the work of all tenures at once, and that was only in their memory. Besides, the partitions of a dead node go to those with the fewest.
That is always a node which has just restarted, and it died again before its replay was done.

**Fix.** Once a death has held up a sealed window, each tenure stores its work on that window as a checkpoint, which stands in for it if its node dies. Partitions that are done then stay done.
In the test, each window is now committed 19 to 26 s after its seal. And a node that has restarted twice more than most in 5 minutes takes over no partitions.

**Cost.** None without a fault. After a death between a seal and its commit, that window's chunks and fingerprints are written to three disks, and copied once in memory.

A death while the leader checks a finished model no longer undoes that either: new owners wait for the commit.

A leader whose disk is short decodes each model before the commit, which took up to 18 s at full load. Two finished models were lost to deaths in that time. Once a commit is 20 s late it now
leaves that to the center, if the center keeps up. The cost is that its segments stay until the center has confirmed the model. [D51](D51-refusing-starves-the-commit.md) kept a region behind too, and [D47](D47-segments-count-twice.md) still does.

A checkpoint that stood in still ended the attempt, so a merge that was longer than the time between two deaths never finished. [It now goes on](../commits-through-restarts.md).
With that and the new control of overload, a region whose shards can read 1.2 times its load is fresh, and refuses nothing, 180 s after the last kill. That test passed 32 runs of 32. It still failed on push-back with the attempts alone.

**What is left.** Some node must live through one replay, and a leader from the plan to the commit. A node that is short of disk or memory makes no checkpoint.
The first death after a seal still costs a replay, and at full load the second does too, unless the edge was [told to stop](D682-a-stop-during-a-merge-costs-a-replay.md).
A region of 83 small edges at 1.5 million spans/s [committed every window](../where-the-time-goes.md#the-ninth-run-at-4eb344d4) while 20 of them restarted in turn, but up to 226 s after its start, and it pushed back. [The plan of 32 faults](../drills.md) has not been run on this code.

**What we tried.** Once a commit was 20 s late, all orphaned partitions went to the node that had the most, so that fewer deaths would matter. The test of six edges then passed, with a commit every 54 to 135 s.
But its shards read a cut in the same time whatever their share. With time by share, as on real cores, nothing was committed, and the rule would lengthen the replay after two ordinary faults. We did not keep it.

We had blamed the evening out of tenures at each commit. But that keeps every tenure unless the number of live nodes has changed.
By arithmetic a new tenure reads 80 s of data up to the next seal, and a node that keeps half a share more reads the like of 90. So we left it.

The first fixes of [D14+](D14+-overload-lowers-throughput.md) did not make the test of a region with little to spare pass. Every shard was 128 s behind half a minute after the last kill, and gained 12 s a minute.
Data was fresh after 180 s only because senders were refused meanwhile.

Since retries are taken in order (D14+), the queues that senders build up meanwhile break fewer traces. Three edges of 1 GiB shared one core at 60,000 spans/s, and were killed in turn eight times, 15 s apart.
Push-back ended within a minute of the last kill. Three windows were applied 205, 196 and 184 s after their start, and the next two after 141 and 112 s. The build before that change was still 300 s behind after six minutes.
That is one run each, on a machine so busy that the older build got only about half of its core, and the newer up to 85%. So it does not show how much the change gains. The newer counted its 32 million spans once. The older was stopped while windows were pending, so its counts were still short.

**Tests.** `TestCommitsGoOnThoughNoEdgeLivesThroughAReplay` in `test/sim` shows what is left, and is expected to fail. `TestARegionWithLittleToSpareRecoversFromKillsInTurn`, `TestAMergeOutlastsEdgesThatRestartDuringIt` and `TestRandomFaultsDuringAMerge` are there too, and `test/cases/region/restart_every_three_seconds.py` has real processes. `TestADeathDoesNotUndoAModelThatIsMade` is in `internal/edge/leader`. In `test/sim`: `TestEdgesThatAreKilledInTurnStopNoCommit`, which failed before and now also holds data to three minutes after each kill, `TestALateCommitLeavesTheDecodingToTheCenterThoughDisksAreShort`, `TestACheckpointThatCannotBeReadIsReplayed`, `TestCheckpointsAreMadeThoughEtcdFailsAtFirst` and `TestEdgesThatKeepCrashingDoNotStopCommits`.
