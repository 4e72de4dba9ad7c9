# Q83: four statements on the pages misled

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** With parallel calls, a card said "+100 ms a request" when a request grew by 60. "Pending since" gave the range's start for a gap that began earlier. An outage that was over read "0/s in its last windows". A service that was dead for the whole range showed no callers.

**Cause.** A call that gets slower takes the critical path from a parallel one, and so gains more of it than the request grows. A mark begins no earlier than its range. The words for traffic did not depend on whether the change had ended. A summary without spans drew no tables.

**Fix.** The card gives both figures when they differ by over a tenth. A gap starts at its region's next window. An outage that is over says "before it ended". Callers are listed without spans too, and from all regions if the service's traffic fell.

**Tests.** `TestACardDoesNotGiveARequestMoreTimeThanItGained`, `TestAGapThatBeganBeforeTheRangeHasItsOwnStart`, `TestAnOutageThatIsOverDoesNotReadAsGoingOn` and `TestAServiceThatIsDeadForTheWholeRangeShowsItsCallers` in `test` failed before.
