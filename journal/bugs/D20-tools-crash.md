# D20: `regenerate` panicked, and `load` swelled

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model; also a model's reading of this journal ([scale](../scale.md)).

**How it showed.** `fit` wrote the model, and `regenerate` ended with `index out of range [-1]`. `load` reached 12 GB a few minutes after an edge fell silent.

**Cause.** The window's end overflowed (`model/regen/windows.go`).
In `load`, one gRPC goroutine both writes to a connection and lets go of the calls that have timed out. Once the socket to a silent node is full it does neither, and every later request is kept.
We reproduced that with a wide window, which fills the socket at once. With a narrow one only headers fill it, which would explain the minutes.

**Fix.** The last window ends where time does, and a root is never asked for its parent. `load` replaces a connection that has answered nothing for as long as a call may take. Its HTTP dials and handshakes have that limit too.

**Cost.** A node that is silent for 5 s gets new connections from `load`.

**Tests.** `TestASpanThatEndsAtTheLastNanosecondRegenerates`, and `TestRequestsToASilentNodeAreNotKept` in `internal/tools/load`.
