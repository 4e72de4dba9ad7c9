# W64: a call under a query has no latency on its caller's side

**Status:** fixed.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A request for a token, or one in a callback, has a query's span as its parent. It counts if its callee sends a span, but `_client_seconds` lacks it. c298602d did the same.

**Cause.** Any client directly under a query is taken for part of that call.

**Fix.** A server that answers a request under a query, and not the query itself, gets that request's duration for its caller's side. Across a cut the anchor has it. A request that begins after the query has ended is a call of its own.

**Tests.** `TestACallUnderAQueryHasItsCallersLatency`, and "a token for a query" and "a call in a query's callback" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, which now compare latencies.
