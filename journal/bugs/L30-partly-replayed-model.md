# L30: of two models that share some spans, only one counts in each window

**Status:** partly fixed. If each has spans that the other lacks, one of them is still not counted.

**Found by** the fix of [L11](L11-newer-disks-after-restore.md), which leaves it over.

**How it showed.** A region runs from a snapshot that has the first seconds of a window, and the center counts those. The region's own disks then come back, with a spooled model of the whole window. That model was stored and not counted, and its windows were marked.

**Cause.** A model has no ids, so the center cannot take out the spans that both have.

**Fix.** If the first model has only data from before its region started, and the second follows the same writers at least as far, the second counts in its place. Roll-ups that had the first are made again.
A segment that is read again now needs [only the last receipt](../progress-in-receipts.md), and no fingerprints.

**Cost.** Calls between the second model and others are not joined, and a rule that reads by delivery sees both models. Its windows are marked as those of any second model.

**What went wrong first.** A roll-up counted as outdated until the region's next window came, so the keeper made it again without end.

**What is left.** The snapshot's model may have new spans too. Or a segment is read again without any receipt, and then adds no late or early spans to a window for which the forgotten models have some.
After two snapshots of one window are restored in turn, the whole model is refused too, as a model is replaced only once. An independent test of the fix, run by a model, lost 60 of 2,280 spans so.
Once the segments are gone no fix is possible, since two models look the same however many spans they share. While they are there, the center could tell the region which frames it has counted, if each model brought its progress along. This has not been tried.

**Tests.** `TestASpooledModelCountsThoughASnapshotReplayedPartOfIt` in `test/sim`, and `TestAWholeWindowCountsInPlaceOfWhatASnapshotHadOfIt` in `internal/center/ledger`.
`TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore` in `test/sim` shows what is left.
`TestAnOldSegmentThatNoReceiptKnowsCounts` shows the segment without a receipt, in 44 runs of 100. Its span is in no other model.

## After one voter's device went back

**How it showed.** On real processes, one voter's device went back, and it started with a lagging voter before the third. With the link cut, 3 runs of 11 lost up to most of a window's spans, though the third voter had whole models. A simulation of that failed in 10 runs of 10.

**Cause.** There were two, both at the center. The third voter's models came in one delivery, and a later one was refused by the ledger as it was before the first had counted. And a model was refused for sharing spans with one that another had already replaced.

**Fix.** After a second model that counts, the next is judged anew. A replaced model stands in no other's way. The simulation then passed 100 runs of 100, over ten moments of the snapshot, and real processes passed 15 of 15 with the link cut.

**What is left of it.** Those runs had windows of 5 s. With windows of a minute, a device that goes back by 25 s and a restart at once, the simulation still lost up to 6 of a window's 583 spans in the cases that we read.
The likely cause is the open part above, as the region restarts while the snapshot's window is still open.

**A wrong guess.** The logs suggested that the region should not have taken over those models' fingerprints. It was right to, since the models could count.

**Tests.** `TestModelsThatOnlyTheThirdVoterHasCountAfterADeviceWentBack` in `test/sim`, and `go test ./test -old-device -run DeviceWentBack`.
