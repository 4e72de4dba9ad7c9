# W194: a call that fails above a request that succeeded counts as a success

**Status:** open.

**Found by** a model, while it fixed [W191](W191-request-in-a-callback.md).

**How it shows.** An RPC to a host that sends no spans gets its error in a response with the status 200, and both layers have a span. The graph has 60 calls with no failure, where 12 failed, and no mark. The RPC's own row has its errors.

**Cause.** The request counts in its wrapper's place, with its own status. A callee that sends spans usually shows the failure itself.

**What failed.** A shard let the wrapper count in place of its only request, if it alone had failed. That mended whole traces. But the center cannot do the same across a cut, so `TestNoAnswerDependsOnWhereATraceWasCut` failed,
and some failed RPCs that name no peer counted twice after a restart. The failure would have to travel with the call in `model/call`, and the joins would need a correction for it.

**Tests.** Expected to fail: "an RPC to an outside host that fails over HTTP" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
