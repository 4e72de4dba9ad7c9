# B16: former voters that start before the present ones open from their old logs

**Status:** fixed. What no system can prevent is among the [limits](../../docs/reference/promises.md#what-is-not-promised).

**Found by** an independent test of B12's fix, run by a model.

**How it showed.** Voters 2 and 3 died, and the group shrank to 1. Later it got all three back, and 1 was started 12 s after the others. About 270 of 950 acknowledged spans were lost, marked, with their files under `kept/` (3 runs of 3).
If voter 1 came with its own list, both sides lost their last window: in 2 runs, 150 and 190 spans of voter 1's, and 280 and 320 of the others'. The others then stayed out, so nobody read their segments.

**Cause.** The voters were changed by editing files. Nothing on the disks of 2 and 3 said that they had been replaced, so they were a sound majority of their list.

**Fix.** [The list is in the log](../voters-in-the-log.md), and changes through the live quorum, one voter at a time. Every majority of an earlier list then holds a node that knows the next one, so former voters cannot open, in whatever order they start.

**What cannot be prevented.** If a majority is dead, only `stop-waiting` can remove it, and it cannot tell them. Take two runs. In one, voter 1 is dead for good and 2 and 3 restart. In the other, 1 has gone on alone and is still starting.
Voters 2 and 3 have the same disks and get the same messages in both, and must serve in the first, even with the link cut. So they serve in the second, until they hear any node that has the later list.
They then keep their files, mark the time and join as ordinary nodes, whose segments are read. A second model of a window counts as late data ([A7](A7-intact-segments-unread.md)). What they wrote only to their etcd is gone.
On real processes, with the former voters serving alone for 25 s, all 4,280 acknowledged spans were counted once, and the windows were marked (`voters/given_up_start_first`).

**What went wrong.** We took the proof above to mean that the bug could not be fixed. It holds only for a change without a quorum, and the old procedure made every change one of those.

**Tests.** In `internal/node/coord`, `TestFormerVotersThatStartFirstLoseNothing`, `TestThreeVotersBecomeFiveAndThreeOthersWhileAllRun` and `TestCrashesDuringChangesLoseNothing`, and for `stop-waiting`, `TestVotersThatWereGivenUpAndOpenedUnseenGiveWay`.
The first of these used to give up 2 and 3 with `stop-waiting`. It asked for what the proof rules out, and the last has taken that case over. In `test`, `TestVotersChangeUnderLoad`, and the script `voters/shrink_to_one`.
