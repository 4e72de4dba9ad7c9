# C10: resends count twice once fingerprints are lost

**Status:** no bug, but a limit. For a resend in another batch no fix is possible once every copy is gone, and the windows are marked. The same request could be recognised by digests kept at the center; that is part of C8.

**Found by** a model's reading of this journal ([recovery-by-replay](../recovery-by-replay.md)).

**How it shows.** All holders of the fingerprints die, senders resend, and `declare-lost` ends the wait. A window of 560 spans then counts 1,093.

**Cause.** Nothing else says what was counted, so the spans are counted unchecked.

**Why no fix is possible.** Take two histories. In one, the region counted span A; in the other, span B, with the same operation, times and attributes. They make the same model, as a model has no ids.
Now every copy of the fingerprints is lost, and A arrives. All that survives is the same in both, but A must count in one and not in the other. Any record that told them apart would be one more copy, which can be lost too.

| Choice | Why not |
|---|---|
| Drop what cannot be checked | The test would pass, but acknowledged spans that came once would be lost. Their windows would be as wrong |
| Refuse it for good | It loses every late span of that time, and those that were acknowledged before the loss was known remain |
| Keep fingerprints at the center too | They take 35 Mbit/s for each region, and the link has 20 |

So they count, and their windows say so. After a restore or a rebuild the same holds ([A10](A10-late-spans-after-restore.md)).

Since [requests' digests](../request-digests.md) are files of their own, the same request still counts once if it comes after eight minutes and their file is left.
A resend with a bad clock used to be unmarked after such a loss. Its window is now marked too.

**Tests.** `TestEveryWindowThatCountsAResendAfterFingerprintsWereDeclaredLostIsMarked` in `test/sim`. It replaces a test that asked for the impossible, and was expected to fail.
