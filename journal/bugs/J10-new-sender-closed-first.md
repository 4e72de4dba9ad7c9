# J10: at the limit on connections, a new sender was closed before idle ones

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It came with the fix of [J4](J4-requests-fail-in-restart.md).

**How it showed.** Beside 600 idle senders, 18 of 30 that sent their request 0.6 s after connecting got a broken pipe. 2416ff7 had none.

**Cause.** Any connection without a request went before every used one. Among used connections, the only such ones are senders that are just arriving.

**Fix.** They go first only once they are over a quarter of the connections, as in a flood (`node/connections.go`).

**Considered.** Some seconds of grace for a new connection would let a flood push out the senders again.

**Cost.** A flood can close the quarter of the senders that have been idle for longest.

**Tests.** `TestASenderThatHasJustConnectedOutlastsIdleOnes` in `internal/node`, which failed before.
