# C8: a resend past the horizon counted twice

It was also reported as V1, S1 and M7.

**Status:** fixed.

**Found by** a model's reading of this journal ([bad-clock-arrival](../bad-clock-arrival.md)).

**How it showed.** One span was sent again after 20 minutes, and its window counted two. The shipped Collector retries without end, so it can do this.
The first fix [kept fingerprints for two days](../remembering-spans.md), but only as far as the disks have room, and a day takes about 2.3 MB for each span a second.
Once they had gone, the resend counted twice again. With a bad clock, no window said so in four cases: the clock stood still, it had shown only one time, it was too early only at first, or it was too late only the second time.

**Cause.** A region remembered only spans, though senders resend whole requests. The marks for bad clocks compared bad times only with bad times, and dropped any that found no room in a list.

**Fix.** Intake takes a digest of each request, and the region keeps those for two days. A request that it finds there is answered with success and not stored.
For other resends, each shard is given all forgotten times, good and bad, and marks the window in which data with such a time counts. A full list now forgets whose a time was, and never the time.
[The design](../request-digests.md) has the options and the wrong guesses.

**Cost.** About 16 ns a span at intake, 25 bytes in each frame, and about 9 bytes of disk for each request and copy.
A sender whose clock stands still, or is behind by a time in which the region was running, now marks its windows once fingerprints of those times have gone. Its spans cannot be told from resends.

**What is left.** A resend in another batch after its fingerprints have gone counts twice, and so does any resend after two days. So does one that only the center remembers while the link is cut, or that came in the last windows before the region lost every disk. Those are limits, and are marked.
The center's copies had no label, so they went with its etcd's data. When an independent test, run by a model, rebuilt the region at the same time, all 165 resends counted twice, in marked windows. That was [C20](C20-digests-go-with-the-centers-etcd.md).

At first, digests still gave way on short disks once they took over 5% of the budget, which is 429 MB of 8 GiB. By arithmetic, at 500,000 spans/s, 9 bytes a request and three copies:

| Disks of 8 GiB | Requests of 400 spans | Requests of 50 |
|---|---|---|
| 4, the fewest that hold this load's segments and fingerprints | 14 hours | 1.8 hours |
| 6 | 21 hours | 2.7 hours |
| 14 | Two days | 6.2 hours |

We first listed that as a limit, because [a region alone must either refuse or forget](../request-digests.md#when-even-digests-do-not-fit). But the region is not alone. The center now [holds one more copy](../request-digests.md#the-centers-copy) of each file,
for about 0.1 Mbit/s with requests of 400.

**Tests.** In `test/sim`, `TestAResendCountsOnceAfterItsFingerprintHadToGo`, `TestTheSameRequestCountsOnceWithAnyClockAfterItsFingerprintsHadToGo`, `TestALateRequestIsNotTakenForAResendOfOneLikeIt`
and `TestAResendInAnotherBatchIsMarkedWhateverItsClock` failed before. `TestDigestsGoAfterTwoDaysOrPastTheirOwnRoom` and `TestNoBadTimeIsLostHoweverManyClocksThereAre` cover the bounds.
`TestAResendCountsOnceOnDisksTooSmallForItsDigest` counted one span as two after 8,000 other requests on disks of 1 MiB, until the center had its copy. `TestTheSameRequestCountsOnceAfterItsRegionLostEveryDisk` covers a rebuild.
Two tests of the mark used to resend the same request. That now counts once, so they resend its spans in other batches.
The first fix has `TestAResendPastTheHorizonCountsOnce`, `TestOldResendsCountOnceInAnyBatchAndWithAnyClock`, `TestOldFingerprintsGiveWayToNewData` and `TestOneFullDiskMakesNoRegionForget`.
