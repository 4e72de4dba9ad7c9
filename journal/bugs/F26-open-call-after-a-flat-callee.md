# F26: the graph has one call too many in the minute after a model that was counted flat

**Status:** fixed.

**Found by** 64 fresh seeds of `test/unknowns`, from 5510001. Two of the 192 runs failed.

**How it showed.** In PromQL, `front` had one call to `(callee not seen)` that never happened, with no mark.
732badbd fails seed 5510042 in the same minute, where it gives the extra call to `shop`: 19 for 18. It passes seed 5510008.

**Cause.** The callee's span ended in one minute, and its caller's span a moment later, in the next. The first minute's model counted its trees flat, and so gave up the callee's key.
No join could then be made, and the client span stayed an open call in its own minute. The answer was marked only in the flat model's minute.
For the other direction, where a caller gives up its key, we already marked the callees' minutes.

**A wrong guess.** In both histories `shop` had too many rows in the minute of the extra call, so we blamed folded rows and late spans. That was chance. Listing the cut calls of that minute showed the flat model before it.

**Fix.** Where fragments gave up their keys, every step within 15 minutes is marked if the answer has an open call in it, in any region. Steps without open calls, and answers that count only callees' spans, stay unmarked.

**Tests.** `TestAnOpenCallIsMarkedIfItsCalleeLostItsKeyInAnotherWindow` in `internal/center/query`, and both seeds in `TestACallWhoseCalleeWasCountedFlatAMinuteEarlierIsMarked` in `test/unknowns`.
