# W34: one stray answer at an address hides who is behind it

**Status:** fixed.

**Found by** fresh seeds of `TestNoAnswerDependsOnWhereATraceWasCut`, after the fix of [V2](V2-dead-callee-by-address.md).

**How it shows.** Where servers share their clients' ids, a server span that is lost or late makes the next service seem to answer at its address. For a day the failed calls to that address then stay on its own edge.
If the stray is the only answer to an operation, they count for the wrong service.

**Cause.** The center remembers each answer alike, also one whose join was undone. 732badbd weighed them by a ratio and a time limit.

**Fix.** An answerer is left out if it has under a fiftieth of the calls of the usual one in the last windows, and the usual one calls it. The answer says that the callee is a guess. Both must be in the caller's region.

**A wrong guess.** A twentieth blamed the busiest service behind an ingress for one that gets 4% of its calls.

**Tests.** `TestAServiceBehindACalleeDoesNotTakeItsAddress`, again with both cases of 732badbd, and `TestTheBusiestServiceAtAnAddressIsNotBlamedForOneThatItCalls`, in `internal/center`.
