# W203: calls that were made under a stream vanished from the graph

**Status:** partly fixed. The calls count, but across a cut some lack their client's duration.

**Found by** an independent test of the service graph with the real `otelgrpc`, run by a model.

**How it showed.** A client opened a stream, and made 60 calls to the same process with the stream's context. `edges` had 53 calls for 61, with no mark.

**Cause.** A server span within another, whose client is under the other's client, was taken for a second layer of one request.

**Fix.** Two server spans that have different clients and state different procedures are two requests.

**What is left.** If a cut parts a client from its server, the join takes the inner client for a part of the stream's call. The call counts, but 18 to 47 of 120 were missing from `_client_seconds`. The center's lists of cut calls do not say which procedure a client called. That was not tried.

**Tests.** "a call under a stream to the same service" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` failed before. It is expected to fail when it is cut.
