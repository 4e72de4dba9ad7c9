# L30: of two models that share some spans, only one counts in each window

**Status:** partly fixed. If each has spans that the other lacks, and the segments of the second have gone, that one is still not counted. [The last section](#with-coverage) has the present state.

**Found by** the fix of [L11](L11-newer-disks-after-restore.md), which leaves it over.

**How it showed.** A region runs from a snapshot that has the first seconds of a window, and the center counts those. The region's own disks then come back, with a spooled model of the whole window. That model was stored and not counted, and its windows were marked.

**Cause.** A model has no ids, so the center cannot take out the spans that both have.

**Fix.** If the first model has only data from before its region started, and the second follows the same writers at least as far, the second counts in its place. Roll-ups that had the first are made again.
A segment that is read again now needs [only the last receipt](../progress-in-receipts.md), and no fingerprints.

**Cost.** Calls between the second model and others are not joined, and a rule that reads by delivery sees both models. Its windows are marked as those of any second model.

**What went wrong first.** A roll-up counted as outdated until the region's next window came, so the keeper made it again without end.

**What is left.** The snapshot's model may have new spans too. Or a segment is read again without any receipt, and then adds no late or early spans to a window for which the forgotten models have some.
Once the segments are gone no fix is possible, since two models look the same however many spans they share. While they are there, the center could tell the region which frames it has counted, if each model brought its progress along. [Below](#what-a-whole-fix-needs) is what that takes.

**Tests.** `TestASpooledModelCountsThoughASnapshotReplayedPartOfIt` in `test/sim`, and `TestAWholeWindowCountsInPlaceOfWhatASnapshotHadOfIt` in `internal/center/ledger`.
`TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore` in `test/sim` showed what was left.
`TestAnOldSegmentThatNoReceiptKnowsCounts` showed the segment without a receipt, in 44 runs of 100. Its span is in no other model.

## After one voter's device went back

**How it showed.** On real processes, one voter's device went back, and it started with a lagging voter before the third. With the link cut, 3 runs of 11 lost up to most of a window's spans, though the third voter had whole models. A simulation of that failed in 10 runs of 10.

**Cause.** There were two, both at the center. The third voter's models came in one delivery, and a later one was refused by the ledger as it was before the first had counted. And a model was refused for sharing spans with one that another had already replaced.

**Fix.** After a second model that counts, the next is judged anew. A replaced model stands in no other's way. The simulation then passed 100 runs of 100, over ten moments of the snapshot, and real processes passed 15 of 15 with the link cut.

**What is left of it.** Those runs had windows of 5 s. With windows of a minute, a device that goes back by 25 s and a restart at once, the simulation still lost up to 6 of a window's 583 spans in the cases that we read.
It is the open part above. Over 72 simulations with windows of a minute (six moments of the snapshot, 25 or 70 s back, the third voter away for 10 to 150 s, the link up or cut), 16 ended with a wrong count.
We read four. Two lacked 5 to 42 of a window's 2,700 to 2,900 spans. In both the snapshot was of a window's grace, the lost history had committed that window, and the two voters started before the next one's deadline.
Their model of that next window then has old frames, which the other history's model may have too, beside new ones. With the link cut, the center refuses the other model, whose fingerprints the region has taken over. With it up, the other model loses its early spans.
The other two had too many spans, in marked windows. The simulation's senders repeat acknowledged requests, which a region that has forgotten them counts again. Without those repeats both passed.
With the link up, the restart need not be quick. After snapshots of the grace and a start 125 s later, 3 of 4 simulations lacked 30 to 52 spans. With the link cut, 4 of 4 were exact.
`TestASpanThatOnlyTheThirdVoterHasCountsAfterAQuickRestart` in `test/sim` showed the loss with four spans.

**A wrong guess.** The logs suggested that the region should not have taken over those models' fingerprints. It was right to, since the models could count.

**Tests.** `TestModelsThatOnlyTheThirdVoterHasCountAfterADeviceWentBack` in `test/sim`, and `go test ./test -old-device -run DeviceWentBack`.

## After two snapshots

**How it showed.** Two snapshots of one window were restored in turn, and then the region's own disks. An independent test of the first fix, run by a model, lost 60 of 2,280 spans so.

**Cause.** Only a window's first model could give way, and only once.

**Fix.** A second model lists the hashes of the models that it outgrew, which may be second ones. Those add nothing, and stand in no other's way. The simulation passed 40 of 40, over the moments and the order of the snapshots.
The test also found a double count. If the center recovered a replacement from its model alone, without the sums, it forgot that this was one.

**Cost.** One optional field in a record.

**Tests.** `TestAWholeWindowCountsAfterTwoSnapshotsOfIt` in `internal/center/ledger`, and `TestASpooledModelCountsAfterTwoSnapshotsOfItsWindow` in `test/sim`.

## What a whole fix needs

In all that is left, the region and the center must agree on which model counts, and the region must read again what that one lacks. Today the region learns only that a model is stored. We worked these through on paper, and built none.

| Idea | Why not |
|---|---|
| Finer stamps, or segments' offsets in their place | Under load the two models do share frames. A window takes whole traces from the frames of its grace, so which spans it has depends on frames that the snapshot lacks |
| Set all new data aside for a window after such a start, so that a fuller model can take the old one's place | The voters cannot tell a snapshot from a power cut, so every start without one voter would delay a window's data. And the lost history has no model of that next window to put in its place |
| Let the larger model count in each window | That only picks which spans are lost |
| Ship each receipt's progress, and have the center give it back | It covers a model that was delivered first, and the segment without a receipt. But the grace needs each shard's choice of traces, up to 768 KiB a window, and the region would have to join the progress of two histories. A model that was still spooled is not covered |
| Hold the segments of those windows while a voter is unheard, and withdraw their models when it returns with more | It covers both orders. But it withdraws confirmed models, which takes a new message, counts that fall and rise again, and raw data that is held without a bound in time |

## With coverage

[The center now keeps each model's bytes](../counted-bytes.md), and refuses a model that conflicts. The region then reads that one's segments again. The three tests above that were expected to fail pass.

**What is left.** A model is refused after its segments have gone. That takes a spooled model which outlived them, as after two windows of a cut link, and a counted model of another history with some of its frames and other spans too.

**Why no fix can exist.** The center has two models with no span ids, and neither side has the spans. Two such models look the same however many spans they share, so it can count only one of them.
A region could keep all segments for as long as the link is cut, but it would then hold raw data in place of models, and push back within minutes.

**Tests.** Expected to fail: `TestASpooledModelCountsThoughItsSegmentsAreGoneAndAnotherHasPartOfItAndMore` in `test/sim`.
