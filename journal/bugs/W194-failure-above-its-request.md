# W194: a call that fails above a request that succeeded counts as a success

**Status:** partly fixed.

**Found by** a model, while it fixed [W191](W191-request-in-a-callback.md).

**How it shows.** An RPC to a host that sends no spans gets its error in a response with the status 200, and both layers have a span. The graph has 60 calls with no failure, where 12 failed, and no mark. The RPC's own row has its errors.

**Cause.** The request counts in its wrapper's place, with its own status. A callee that sends spans usually shows the failure itself.

**What failed.** A shard let the wrapper count in place of its only request, if it alone had failed. That mended whole traces. But the center cannot do the same across a cut, so `TestNoAnswerDependsOnWhereATraceWasCut` failed,
and some failed RPCs that name no peer counted twice after a restart. The failure would have to travel with the call in `model/call`, and the joins would need a correction for it.

**Fix, for RPCs.** A span with an RPC status makes one request, and another only if that has failed. So if it failed, each request that carries it has, and no times or siblings are needed (`Making.PassesFailure`).
A shard records that in the request's row as the finding `fails`. Across a cut, the join applies the same rule and moves the call to the failed ones. The request still counts in the RPC's place, so no count of calls changes.

**Cost.** One more row for such requests, and two optional flags in the lists of cut calls. Models that were fitted before keep their answers.

**What is left.** A wrapper with no RPC status may make several requests, as for the pages of a list, and only the last would have failed. Which is the last depends on siblings that may be in other pieces, so a join would also have to take a shard's finding back. That was not built.

**Tests.** In `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`: "an RPC to an outside host that fails over HTTP" failed before, and the renderings after it have an alias, three layers, a traced callee and a token.
Expected to fail: "an SDK that finds an error in a good response".
