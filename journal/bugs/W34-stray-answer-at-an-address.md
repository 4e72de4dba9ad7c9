# W34: one stray answer at an address hides who is behind it

**Status:** open.

**Found by** fresh seeds of `TestNoAnswerDependsOnWhereATraceWasCut`, after the fix of [V2](V2-dead-callee-by-address.md).

**How it shows.** Where servers share their clients' ids, a server span that is lost or late makes the next service seem to answer at its address. For a day the failed calls to that address then stay on its own edge.
If the stray is the only answer to an operation, they count for the wrong service.

**Cause.** The center remembers each answer alike, also one whose join was undone. 732badbd weighed them by a ratio and a time limit.

**Tests.** Expected to fail: `TestAServiceBehindACalleeDoesNotTakeItsAddress` in `internal/center`.
