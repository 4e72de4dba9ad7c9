# F5: a call that was retried or mirrored in another region lost that side

**Status:** fixed.

**Found by** independent tests of the center's answers and of its storage, run by models.

**How it showed.** Of 100 calls that failed in one region and were answered in another, only the failures showed.

**Cause.** A region kept no key for a client span that had a callee in its piece.

**Fix.** It keeps one for every client but a database's, and for the internal spans under one, which gRPC's attempts are. An open call is withdrawn once, whichever of those is answered.

**Cost.** For a minute of the reference load at 100,000 spans a second, the reserve is 17.8 MB where it was 2.0. It stays in the region, but fills its room that much sooner while another region is cut off, and those calls are then marked as missing (F11). More keys also meet a stranger's more often (C9). Merging took 12.1 CPU-s against 11.1, in one run on a busy machine.

**Considered, or wrong at first.** Keys only for clients whose callee failed would be cheap, but lose mirrored calls. A late child of an answered client still uses a claim, so it does not depend on the reserve.

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.
