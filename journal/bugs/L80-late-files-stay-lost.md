# L80: stored windows that turned up after a center's recovery stayed lost

**Status:** fixed. No release had it.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The voter's machine in a center of two was replaced. A third to two thirds of the confirmed spans stayed `lost`, though the other node had their files.

**Cause.** The ledger's list of writers has one stretch of stamps for a whole run of models. That answers for a model that comes after them all. Files turn up in any order, so a window between two counted ones fell inside the stretch, and passed for a replay.
A window just before a counted one did too, as neighbours' stamps share a second.

**Fix.** The list now only rules a replay out. A model that it suspects is held against each record: both must have data for some window, their stamps must overlap, and neither may have been made with the other's fingerprints.
For the last, a record keeps the runs that sealed just before it (`Knew`). Second models that a region delivers are judged the same way.

Three more mistakes of the kind are fixed with it:

- An idle window's model was never taken, so it stayed a gap.
- A model that turned up after its sums had counted as a second model's was never named again.
- The keeper made the same roll-up without pause while two second models waited for the region's next window. The new test hung on that.

**What was not done.** Sorting the files is not enough, as each node brings a random share of them. Keeping non-adjacent runs apart in the list would overflow its eight places a writer.

**Cost.** A record has one more name and number for 15 minutes after each change of a region's leader.

**Tests.** `TestEveryStoredModelCountsInWhateverOrderItsFilesTurnUp` and `TestAStoredModelThatWasReplayedStaysAGap` in `internal/center/ledger`.
