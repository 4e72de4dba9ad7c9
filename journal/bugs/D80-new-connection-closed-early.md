# D80: an edge closes a new HTTP connection that is unused for 10 s

**Status:** open.

**Found by** a soak test, run by a model.

**How it shows.** A request that crosses the close gets no answer, and most SDKs drop it.

**Likely cause.** The limit on a handshake also runs until the first request begins.

**Tests.** `TestAConnectionThatWasNotUsedAtOnceStillTakesARequest` in `internal/edge/intake/http1`.
