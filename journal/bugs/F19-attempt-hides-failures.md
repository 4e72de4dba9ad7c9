# F19: an internal span between client and callee hides failed calls

**Status:** fixed. It was F1 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Timeouts showed 0 failed, and a dead callee's failures went to an outside host, with no flag.

**Cause.** A call's failure and its peer were read from the callee's parent. The property test's truth had the same fault.

**Fix.** They are read from the nearest client or producer span of the call; see [F16](F16-setup-span-names-host.md). An anchor has its lead beside it. A fragment lists the spans that may be part of a call above it, and the join judges those again. If the lead is in a third piece, the callee's region follows the chain through the caller's models.

**Cost.** A step of the joins reads another region's lists for 15 minutes around each new model of it, where it read 5.

**Considered, or wrong at first.** At first they were read from the highest span, the lead. An independent test, run by a model, showed a failed wrapper blaming the healthy services that it had called (`TestACallUnderAFailedClientIsItsOwn`). The caller's region knows the chain without more reading, but a call is stored in the callee's files.

**Tests.** `TestACallIsItsLeadsWhateverIsUnderThat` and `TestACalleeIsKnownAtItsAddressThroughAnAttempt` in `internal/center`; `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.
