# Y4: one edge's hung reads stop its region's commits

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** No window is committed until the disk answers, and the region comes to refuse all data.

**Cause.** A read of a chunk from `scratch/` had no limit, and was no step that the leader watches. The merge blamed the owners that waited for the chunk, and counted that against their slots, which made those coarser.
The leader's reads of the slots' bodies had no limit either.

**Fix.** Every read of scratch data has 15 s. After that the data counts as lost, as after a failed read, so it is made again and stays in memory. Until the disk answers, further reads fail at once and nothing is written there.
A silent owner is asked whether it was waiting for chunks, and if so its slot is not blamed. Data was then at most 43 s old, with windows of 20 s.

**Cost.** A disk that takes over 15 s for one read costs a replay of the window, and the node keeps its chunks in memory for at least ten minutes.

**What was not done.** Reporting the disk's oldest call as a stall would take 40 s, would shun every node if all disks paused, and would shun a node for one hung read of a file that no commit needs.

**A test that failed by chance.** Its first version chose the faulty node beforehand. Once, that node read nothing from `scratch/`, so no fault happened. The fault now goes to the first node that reads.

**Tests.** `TestHungReadsOfWhatWaitsForACommitStopNoRegion` in `test/sim`, `TestAHungReadLosesItsDataAndASlowOneDoesNot` in `internal/base/scratch`, and `TestAChunkThatOutlastsTwoOwnersIsNoStrike` in `internal/edge/merge`.
`TestASlotThatOutlastsTwoOwnersIsTriedCoarser` had used a late chunk to stand for a slow merge, and now delays the owner itself. Also `region/hung_scratch_read` in `test/cases`.
