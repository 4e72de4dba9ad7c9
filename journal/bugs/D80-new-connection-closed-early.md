# D80: an edge closed a new HTTP connection that was unused for 10 s

**Status:** fixed.

**Found by** a soak on unreleased code (commit b28d206d), run by a model.

**How it showed.** While the region pushed back and each edge had 3,400 connections, 63 requests ended with EOF and no answer. Most SDKs drop such a request.

**Cause.** The 10 s for a handshake also ran until the first request began. But a client may keep a connection that it did not need after all, for 90 s in Go's case, and it does not repeat a POST that crosses the server's close.
We found this by reading. The record shows that the errors came in bursts, up to 3 s after their requests began, but not how old their connections were.

**Fix.** After its handshake, a connection may be idle for two minutes, like one that has been used. Unused connections are still the first to go when the node has too many.

**Tests.** `TestAConnectionThatWasNotUsedAtOnceStillTakesARequest` in `internal/edge/intake/http1`, which failed before.
