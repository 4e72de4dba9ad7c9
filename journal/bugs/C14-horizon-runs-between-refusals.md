# C14: the horizon ran between the refusals of a stalled region

**Status:** fixed.

**Found by** an independent test of C7's fix, run by a model.

**How it showed.** Commits were stuck for 20 minutes. A sender that had missed an answer tried every 10 s, and its 100 spans then counted twice.

**Cause.** The horizon ran in every second without a refusal, even while a resend could not have been recognised, as its first copy was not committed.

**Fix.** It stands still whenever commits are over 5 minutes late. Fingerprints also [outlast it](../remembering-spans.md) now.

**Cost.** Fingerprints stay young for longer after such a stall.

**Tests.** `TestTheHorizonWaitsForLateCommitsWhileNobodyAsks` in `internal/edge/leader`.
