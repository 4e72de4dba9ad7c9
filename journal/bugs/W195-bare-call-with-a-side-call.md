# W195: a call that states only its peer is missing if it has a side call

**Status:** open. It is what the fix of [W2](W2-call-with-side-call-vanishes.md) left.

**Found by** a model's reading of that bug's file.

**How it shows.** A client span has a peer and no method or status code, succeeds, and fetches a token from another host. Its callee sends no spans. Only the 60 calls for tokens are in the graph, with no mark.

**Cause.** It is taken for an SDK's span over its request. An SDK that goes on to read a long response has the same spans, so a rule by times would count that one twice. That was not tried.

**Tests.** Expected to fail: "a token for an outside host whose call states only its peer" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
