# W195: a call that states only its peer is missing if it has a side call

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** a model's reading of that bug's file.

**How it shows.** A client span has a peer and no method or status code, succeeds, and fetches a token from another host. Its callee sends no spans. Only the 60 calls for tokens are in the graph, with no mark.

**Cause.** It is taken for an SDK's span over its request. An SDK that goes on to read a long response has the same spans, so a rule by times would count that one twice.

**Fix, for token endpoints.** A shard takes the request for a side call if it ends in the outer span's first quarter, goes to another peer, and has a path that ends in `token` or `access_token`. Across a cut that is part of [W31](W31-layers-in-different-pieces.md).

**Cost.** An SDK whose own early request is to such a path now counts twice ([W202](W202-two-spans-taken-for-two-calls.md)).

**What is left.** With any other path, or none, the spans are those of "an SDK that states only its peer, and reads a long response", so no rule gets both right. The answer should then be marked.
That needs a doubt on an edge that has no calls, which the sums cannot store, and it would mark every window of such an SDK. It was not built.

**The end of it.** Each span is sent to the peer that it names. An edge can now have a doubt though it has no calls, so the missing one is listed under `edges_without_calls` with `sent-differs`. An SDK that reads a long response from another name gets the same doubt, as its spans are the same.

**Tests.** "a token from its usual path, for a call that states only its peer" and "a token for an outside host whose call states only its peer" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
`TestTheNumberOfCallsIsRightForLayersThatDisagree` asks for the right number, and is expected to fail.
