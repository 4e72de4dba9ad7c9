# W194: a call that fails above a request that succeeded counts as a success

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** a model, while it fixed [W191](W191-request-in-a-callback.md).

**How it shows.** An RPC to a host that sends no spans gets its error in a response with the status 200, and both layers have a span. The graph has 60 calls with no failure, where 12 failed, and no mark. The RPC's own row has its errors.

**Cause.** The request counts in its wrapper's place, with its own status. A callee that sends spans usually shows the failure itself.

**What failed.** A shard let the wrapper count in place of its only request, if it alone had failed. That mended whole traces. But the center cannot do the same across a cut, so `TestNoAnswerDependsOnWhereATraceWasCut` failed,
and some failed RPCs that name no peer counted twice after a restart. The failure would have to travel with the call in `model/call`, and the joins would need a correction for it.

**The second attempt** (commit bd2503f6) did that for RPCs. It took a span with an RPC status to make one request, and another only if that has failed, so each request under a failed RPC had failed.
An independent test of the fix, run by a model, refuted that with the real `otelgrpc`: 60 good calls under the context of a stream that was then cancelled all counted as failed. So did tokens from the same host, and retries in a callback. Invented failures are worse than the bug, so it was undone.

**What a fix needs.** The request must also end with its wrapper, and have no status of its own as an RPC. A wrapper may make several requests, as for the pages of a list, and which is the last depends on siblings that may be in other pieces.

**Fix.** The outer span is sent with its own status, and the request under it is nested. The edge has the doubt `sent-failed-more` where more of the spans sent have failed than the number says.

**Tests.** "an RPC to an outside host that fails over HTTP" and "an SDK that finds an error in a good response" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` want both. "an RPC that fails after its token came" guards the number.
`TestTheNumberOfCallsIsRightForLayersThatDisagree` asks for the right number, and is expected to fail.
