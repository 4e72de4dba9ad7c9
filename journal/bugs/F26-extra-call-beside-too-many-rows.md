# F26: the graph has one call too many beside a service with too many rows

**Status:** fixed.

**Found by** 64 fresh seeds of `test/unknowns`, from 5510001. Two of the 192 runs failed.

**How it showed.** In PromQL, `front` has one call to `(callee not seen)` that never happened, with no mark. It is in the minute in which its callee `shop` had too many rows. Both histories have late spans.

732badbd fails seed 5510042 in the same minute, where it gives the extra call to `shop`: 19 for 18. It passes seed 5510008.

**Cause.** The callee's span was counted flat in one minute, and so lost its key. Its caller's ended in the next and stayed an open call. Only the first minute was marked. The folded rows that we first blamed were chance.

**Fix.** The next window is marked too, if the answer has open calls in it. The key is gone, so no join can be made.

**Tests.** `TestACallToAServiceWithTooManyRowsCountsOnce` in `test/unknowns`.
