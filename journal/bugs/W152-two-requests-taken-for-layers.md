# W152: two requests at once from an untraced caller count as one

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** A caller that sends no spans passed one context to an HTTP request and to a gRPC request that failed meanwhile. 40 requests with 20 failures counted as 20 with none, with no mark. c298602d was right.

**Cause.** Two libraries' server spans with one missing parent were taken for layers if one lay within the other.

**Fix.** They are two requests if they state different methods or paths, unless the inner one fills the other's time and comes to the same, as a JSON-RPC procedure does.

**Tests.** "two requests at once from an untraced caller", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
