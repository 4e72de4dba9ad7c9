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
Once the segments are gone no fix is possible, since two models look the same however many spans they share. While they are there, the center could tell the region which frames it has counted, if each model brought its progress along. This has not been tried.

**Tests.** `TestASpooledModelCountsThoughASnapshotReplayedPartOfIt` in `test/sim`, and `TestAWholeWindowCountsInPlaceOfWhatASnapshotHadOfIt` in `internal/center/ledger`.
`TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore` in `test/sim` shows what is left.
`TestAnOldSegmentThatNoReceiptKnowsCounts` shows the segment without a receipt, in 44 runs of 100. Its span is in no other model.
On real processes, `go test ./test -old-device -run DeviceWentBack` shows it with no restore of the region: one voter's device goes back, and it starts with a lagging voter before the third. With the link cut, 3 runs of 11 lost spans, up to most of a window's, though the third voter still had their segments. None of 11 did with the link up.
By the logs, the region took over the fingerprints of models that the center then did not apply, so the segments that it read again passed for counted. It should take those over only once the center has counted their models.
