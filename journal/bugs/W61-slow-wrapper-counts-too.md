# W61: a wrapper counts beside its request if they name their peer differently

**Status:** open.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A client span with a method names `bank`, and the request under it names `lb.example`. If the outer span ends over 2 ms later, the call counts twice, with no mark, unless `bank`'s span is fitted with them. So does `s3.amazonaws.com` over `bucket.s3.amazonaws.com`. c298602d counted one call.

**Cause.** Since the fix of [W2](W2-call-with-side-call-vanishes.md), a request to an unrelated name is a side call, as for a token. Only a shard that has the server's span can tell otherwise.

**Tests.** Expected to fail: "a slow wrapper over an alias" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
