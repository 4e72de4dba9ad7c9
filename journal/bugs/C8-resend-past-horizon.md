# C8: a resend past the horizon counted twice

**Status:** partly fixed. A resend still counts twice once its fingerprint has had to go.

**Found by** a model's reading of this journal ([bad-clock-arrival](../bad-clock-arrival.md)).

**How it showed.** One span was sent again after 20 minutes, and its window counted two. The shipped Collector retries without end, so it can do this.

**Cause.** Fingerprints were kept for 15 minutes, while late spans are taken for a day.

**Fix.** They are kept for two days, as far as the disks have room; see [the design](../remembering-spans.md).

**Cost.** An edge's disk fills to two thirds of its budget, and a node that is replaced has that much more to copy before it is ready. A very late span costs a read.

**What is left.** A day takes about 2.3 MB of disk for each span a second, over all nodes and copies. With less, or past 32,768 files, the oldest go, and late spans of their time are marked as before.

**Tests.** `TestAResendPastTheHorizonCountsOnce`, `TestOldResendsCountOnceInAnyBatchAndWithAnyClock`, `TestOldFingerprintsGiveWayToNewData` and `TestOneFullDiskMakesNoRegionForget` in `test/sim`.
Expected to fail: `TestAResendCountsOnceAfterItsFingerprintHadToGo` there.
