# C10: resends count twice once fingerprints are lost

**Status:** open.

**Found by** a model's reading of this journal ([recovery-by-replay](../recovery-by-replay.md)).

**How it shows.** All holders of the fingerprints die, senders resend, and `declare-lost` ends the wait. A window of 560 spans then counts 1,093.

**Cause.** Nothing else says what was counted, so the spans are counted unchecked.

**Tests.** Expected to fail: `TestAResendCountsOnceAfterFingerprintsWereDeclaredLost` in `test/sim`. No test shows a restore.
