# L1005: after restores of the center and of a region, spans that were sent once counted twice

**Status:** fixed. It came with the fix of [L350](L350-resend-in-the-grace-of-a-withdrawn-model.md), and was in release 0ab53f81.

**Found by** a model-run tester of the core, in a recorded run with seven restores. A window of 507 spans counted 729, of which only 56 had been resent.

**How it showed.** 100 spans come in a window's grace, and so count in the next window. One other span is sent twice in that grace. The center is restored without the first window, and takes the next.
The region is then restored from a copy of between the two commits. The 100 spans counted as 200, in a marked window.

**Cause.** The first window took one copy of the resent run and left the other. A choice goes by labels and both copies have the same, so the window's record was `vague`. So was one whose choice passed its share of 768 KiB.
When a vague model does not count, the next model's record claims nothing of the frames that they share, and leaves those to its fingerprints. The restored region never had those fingerprints, but still told the center that it had passed over that model.

**Fix.** A choice is now always exact. Where none could say what the window took, the window takes more before its seal:

- It takes each pending trace or profile that has the label of something that it took. The second copy is then dropped as a duplicate, and any further spans of it count.
- If the choice is too large, it takes all that is pending. The choice is then one byte.

Spans count in their own windows whichever model has them, as when a shard is short of memory. No format changed.

**Cost.** A shard works out its choice twice in a window with such a resend, and that trace, which was divided already, may be cut once more.
A choice is too large only if about a million traces of a region's grace are on each side, which takes shards that shed traces for lack of memory. Such a seal now fits what was pending too, which delays that commit and cuts the traces that are still under way. We did not measure it.

| Option that lost | Why |
|---|---|
| Count the tie as taken | A label does not hash all of a run. A resend in another batch can have further spans, and a replay would pass over them |
| List the ties in the record | It changes the format, those further spans could still count twice, and it does nothing for a choice that is too large |
| Leave the next model out of `Skipped` if its fingerprints are missing | The center then refuses the new model with its fresh data, and the region makes it again without end |
| Let the next model claim all that the vague one does not, if its fingerprints are missing | That loses spans which are on the disks, and a window with only duplicates has no fingerprints in any case |

**Left over.** Records that 0ab53f81 wrote stay vague, and so does one of a shard that took part of a range which it reports as unread. That is [L1290](L1290-part-of-an-unread-range-counts-twice.md).

**Tests.** `TestAResendInAGraceMakesNoOtherSpanCountTwiceAfterRestores` in `test/sim` counted 129 of 100 before the fix.
`TestAWindowTakesBothCopiesOfWhatWasResentInItsGrace` and `TestAChoiceSaysExactlyWhatAWindowTook` in `internal/edge/shard` cover the two ways, and `core/restored_region_replays_a_grace` has the steps on real processes.
