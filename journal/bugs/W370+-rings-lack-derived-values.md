# W370+: one more condition can change a TraceQL count by route

**Status:** open. It is what the fix of [W370](W370-dimension-names-in-rings.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** Twenty servers have a path and no route. A count by that route gives 20, and 0 with a further condition that all meet but only the rings can test. Neither answer warns.

**Cause.** The sums make a route from a path, and the rings go only by what was sent.

**Tests.** `queries/rings_lack_derived_route` is expected to fail.
