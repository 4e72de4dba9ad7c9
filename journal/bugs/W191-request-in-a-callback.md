# W191: a request vanished, with its failure, if a retry or a redirect was made in its callback

**Status:** fixed.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** A request to a host that sends no spans got a 503, and its retry had it for a parent. 120 calls with 72 failures counted as 60 with 12, with no mark. A refused call to a traced service was lost in the same way.

**Cause.** A request with another to the same peer under it was always a wrapper, whatever their times.

**Fix.** A shard marks the inner one as apart if the outer one had a status or had failed before it began. It also does so if both are of one library, and the inner one outlasts the outer one's response.
Across a cut, the center goes by the stamps if the outer one failed.

**A regression, since fixed.** An independent test of the center, run by a model, found 200 calls for 100 requests through a transport that otelhttp wraps twice. It ends its outer span first, so the inner one seemed to follow up.
Two spans of one library that overlap must now differ in their status. Or the inner one must begin in the outer one's second half, and have another request or a status that is not 2xx.
"a transport that is wrapped twice, and ends its outer span first" failed before, and "two redirects in their requests' callbacks" guards the other side.

**Not changed.** A library that follows a redirect within its first span, and gives that the last status, has made one call.

**What is left.** Across a cut, a first request that did not fail is part of [W31](W31-layers-in-different-pieces.md), as are spans that come out of order. What the rule now counts twice is [W202](W202-two-spans-taken-for-two-calls.md).

**Tests.** "a retry in its request's callback", "a traced retry in its request's callback" and "a redirect in its request's callback" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`. `TestLayersAreToldApartAcrossASeal` has the first two.
