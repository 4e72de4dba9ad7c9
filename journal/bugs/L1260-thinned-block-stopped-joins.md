# L1260: a recovery did not join late calls again if a block had been thinned since the checkpoint

**Status:** fixed. No release had it.

**Found by** CI, in which `TestLateCallsOfFoldedWindowsAreJoinedAgain/both_before` failed once under the race detector.

**How it showed.** "1 calls are from (caller not seen)", and "after a recovery, 0 calls are joined, marked: true". The loss was real and lasting: a call that had been joined before etcd's data was lost stayed without its caller.
The test runs in virtual time, so only the order of goroutines could have differed. A temporary patch delayed each step of a region's owner, and each transaction of the in-memory etcd, by up to 1 ms, drawn from a seed. The case then failed in 6 runs of 24, with the same words.
A seed did not fix the whole order, since maps are walked at random, so the cause was read from a dump of the ledger in failing runs. They all had `Recovered.Joins` at minute 181, against 165 otherwise.

**Cause.** A checkpoint lists the blocks. A recovery that missed one of those assumed that it might turn up later, with any joins up to its `Through`, and so joined no model from before that time again.
But blocks are also deleted on purpose, when they are left to their parent, and that takes no new checkpoint. Usually the hour's block was made, and its six blocks of ten minutes deleted, before the checkpoint. In the failing order the checkpoint came between the two.
The recovery then waited for the joins of blocks that could never count again. It needs no race: lowering `retain_by_window`, or a disk that fills, thins blocks between two checkpoints too.

**A wrong guess.** It looked like the remainder of [L510](L510-late-calls-lost-in-a-recovery.md), in which a block and its parent have different joins. But the failing runs had only one block over the window.

**Fix.** The recovery first works out which blocks it takes and which times it shows as lost, and reads the joins from those. A missing block counts only if its time shows as lost, since only then is it taken back when it turns up.
Blocks that are found and not taken no longer count either. The result is worked out again from the view that the recovery commits, which may have blocks that another node named meanwhile. No format changed.

**Tests.** `TestLateCallsAreJoinedAgainThoughBlocksWereThinnedSinceTheCheckpoint` in `internal/center/ledger` forces the order by lowering the age. Without the fix it failed 10 runs of 10.
