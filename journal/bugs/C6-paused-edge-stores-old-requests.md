# C6: a paused edge stored requests that were resent long ago

**Status:** fixed.

**Found by** an independent test of faults, run by a model.

**How it showed.** An edge was stopped for 17 minutes. Its senders went elsewhere after 3 s. When it woke, up to 180 spans counted twice.

**Cause.** A request was checked only at its admission. The writer moved it to a new segment however old it was. Requests that had waited in the sockets looked new.

**Fix.** Each time that a request is put in a segment, it is dropped with a retryable error if it began over 5 minutes ago, or before or just after a pause of that length (`edge/pause.go`).

**Cost.** A node refuses for 5 s after such a pause, and after the region's time jumps that far ahead.

**Tried and rejected.** Noticing a sleep by the wall clock. A brief step of the clocks then stopped intake, which `TestABriefClockStepCostsNothing` showed. It goes by the region's time instead.

**Tests.** `TestARequestThatHasWaitedPastTheHorizonIsNotStored` in `test/sim`, `TestRequestsFromBeforeAndDuringALongPauseAreStale` in `internal/edge`; the case `faults/long_pause`. No test puts a machine to sleep.
