# W61: a wrapper counts beside its request if they name their peer differently

**Status:** fixed.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A client span with a method names `bank`, and the request under it names `lb.example`. If the outer span ends over 2 ms later, the call counts twice, with no mark, unless `bank`'s span is fitted with them. So does `s3.amazonaws.com` over `bucket.s3.amazonaws.com`. c298602d counted one call.

**Cause.** Since the fix of [W2](W2-call-with-side-call-vanishes.md), a request to an unrelated name is a side call, as for a token. Only a shard that has the server's span can tell otherwise.

**Fix.** An anchor brings along the open call above its own. A join withdraws that if it names the service which answered. For a host that sends no spans, a shard takes two clients for one call if they have one method, and the same path or a host within the other's domain.
With unrelated names, no path and no server, a slow wrapper makes the same spans as a call with a slow side call, and both count.

**Tests.** The three slow wrappers and "a slow token for an outside host" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
