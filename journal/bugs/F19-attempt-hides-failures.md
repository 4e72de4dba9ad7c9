# F19: an internal span between client and callee hides failed calls

**Status:** open. It is F1 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Timeouts showed 0 failed, and a dead callee's failures went to an outside host, with no flag.

**Cause.** Not confirmed. The truth in `TestNoAnswerDependsOnWhereATraceWasCut` has the same fault, so that test cannot show it.

**Tests.** Expected to fail: the script `calls/attempt_hides_failures` in `test/cases`.
