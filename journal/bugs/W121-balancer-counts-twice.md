# W121: a balancer's call counts twice if it reads a long response

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A client span to `files.example` has a request to `10.0.0.7` under it, which ends in its first quarter. Both counted, with no mark, even if a service answered. c298602d counted one.

**Cause.** The fix of W83 went by the times alone.

**Fix.** A request to a remote address under one to a name is a side call only if their methods or paths differ. Loopback and link-local addresses still go by the times. A join has no paths; see [W126](W126-side-call-apart.md).

**Tests.** "a balancer that reads a long response from an alias" and the three after it, in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
