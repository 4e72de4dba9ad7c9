# W203: calls that were made under a stream vanished from the graph

**Status:** fixed.

**Found by** an independent test of the service graph with the real `otelgrpc`, run by a model.

**How it showed.** A client opened a stream, and made 60 calls to the same process with the stream's context. `edges` had 53 calls for 61, with no mark.

**Cause.** A server span within another, whose client is under the other's client, was taken for a second layer of one request.

**Fix.** Two server spans that have different clients and state different procedures are two requests.

**What that left.** If a cut parted a client from its server, the call counted, but 18 to 47 of 120 were missing from `_client_seconds`. We took the inner client for the missing one.

**Fix, across a cut.** It was the stream's own span that was missing. Its piece took the call under it for its transport, so it was not open, and a join adds the caller's side only for an open call. A join now also adds it for a client that leads its call and has no server in its piece, with the duration in its key. What was sent has every client span from its own row in any case; see the [exact counts](../exact-counts.md).

**Tests.** "a call under a stream to the same service" and the renderings of `underAStream` in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, under every cut.
