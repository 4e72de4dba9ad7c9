# L61: a crash of all edges at once loses the undelivered sample

**Status:** open. It is what the fix of [Z10](Z10-real-traces-given-up.md) left.

**Found by** the model that wrote that fix.

**How it shows.** The sampled traces of the last 15 s are missing, or all since the link was cut. Their notes say so, and a recall still finds them. Counts are right.

**Cause.** A node saves the sample only as it stops. It would have to log the sample as it comes, or take it from its ring again.

**Tests.** Expected to fail: `TestTheSampleOutlivesACrashOfAllNodes` in `internal/span/exact`.
