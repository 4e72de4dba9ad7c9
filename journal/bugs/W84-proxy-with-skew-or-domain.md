# W84: calls through a silent proxy count twice with a little skew or a longer name

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** 100 calls with 10 failures counted as 110 with 20 if the callee's clock was 2 ms behind, and as 200 with 20 at the address `bank.prod`.

**Cause.** A failed client had to be running when its server began, and only bare names and those with `.svc` named a service.

**Fix.** A client that failed as its server did may be 100 ms off. For pairing, a service's name in any domain will do.

**Tests.** "a silent proxy at a longer name, before a clock that is behind" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
