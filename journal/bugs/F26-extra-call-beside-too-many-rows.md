# F26: the graph has one call too many beside a service with too many rows

**Status:** open.

**Found by** 64 fresh seeds of `test/unknowns`, from 5510001. Two of the 192 runs failed.

**How it shows.** In PromQL, `front` has one call to `(callee not seen)` that never happened, with no mark. It is in the minute in which its callee `shop` had too many rows. Both histories have late spans.

732badbd fails seed 5510042 in the same minute, where it gives the extra call to `shop`: 19 for 18. It passes seed 5510008.

**Cause.** Not found. Our guess is that a client span counts as unanswered, and that the join with its callee's span does not withdraw that once rows have been folded.
Rebuilding a window's split calls whole, with no withdrawals, would end that kind.

**Tests.** Expected to fail: `TestACallToAServiceWithTooManyRowsCountsOnce` in `test/unknowns`.
