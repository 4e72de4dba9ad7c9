# W64: a call under a query has no latency on its caller's side

**Status:** open.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A request for a token, or one in a callback, has a query's span as its parent. It counts if its callee sends a span, but `_client_seconds` lacks it. c298602d did the same.

**Cause.** Any client directly under a query is taken for part of that call.

**Tests.** Expected to fail: `TestACallUnderAQueryHasItsCallersLatency` in `internal/center`.
