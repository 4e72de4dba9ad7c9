# C8: a resend past the horizon counted twice

**Status:** fixed. What is left is a limit, and is marked.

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

**What is left.** A resend in another batch after its fingerprints have gone counts twice, and so does any resend after two days. A disk too small for two days of digests keeps fewer. All these are marked.

**Tests.** In `test/sim`, `TestAResendCountsOnceAfterItsFingerprintHadToGo`, `TestTheSameRequestCountsOnceWithAnyClockAfterItsFingerprintsHadToGo`, `TestALateRequestIsNotTakenForAResendOfOneLikeIt`
and `TestAResendInAnotherBatchIsMarkedWhateverItsClock` failed before. `TestDigestsGoAfterTwoDaysOrPastTheirOwnRoom` and `TestNoBadTimeIsLostHoweverManyClocksThereAre` cover the bounds.
Two tests of the mark used to resend the same request. That now counts once, so they resend its spans in other batches.
The first fix has `TestAResendPastTheHorizonCountsOnce`, `TestOldResendsCountOnceInAnyBatchAndWithAnyClock`, `TestOldFingerprintsGiveWayToNewData` and `TestOneFullDiskMakesNoRegionForget`.
