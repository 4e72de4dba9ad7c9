# H17: in JSON, the kind `INTERNAL` counted as unspecified

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `kind=internal` missed those spans. It came with the fix of J1.

**Cause.** Any gRPC code's name was read as a failed status, in every enum.

**Fix.** Only in a status.

**Cost.** None.

**Tests.** `TestInternalIsAKindOfSpanAndAFailedStatus` in `internal/span/otlpfile`, which failed before.
