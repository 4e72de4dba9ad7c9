# W111: a Collector that was given the HTTP port dropped what it had confirmed

**Status:** fixed. The fix of [Y14](Y14-page-size-and-h2c-refused.md) had caused it.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** Once its port was corrected, 0 of 20 confirmed spans counted, and the refusal had a reason that no alert reads. With release c298602d all 20 count.

**Cause.** The HTTP ports now speak HTTP/2, so a call of gRPC got 404, which is final. It used to fail to connect, which is retried.

**Fix.** Every HTTP port answers gRPC with `UNAVAILABLE`, and names the right port. An edge counts it under `handshake`.

**Tests.** `TestGRPCToTheHTTPPortIsToldToTryAgain` in `internal/edge/intake` failed before.
