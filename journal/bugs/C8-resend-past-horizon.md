# C8: a resend past the horizon counts twice

**Status:** open.

**Found by** a model's reading of this journal ([bad-clock-arrival](../bad-clock-arrival.md)).

**How it shows.** One span is sent again after 20 minutes, and its window counts two. The shipped Collector retries without end, so it can do this.

**Cause.** Fingerprints are kept for 15 minutes, while late spans are taken for a day. One idea is to keep a digest of each request for that day.

**Tests.** Expected to fail: `TestAResendPastTheHorizonCountsOnce` in `test/sim`. No test shows the unmarked cases.
