# W174: a rule reads calls to a region that is behind as unsteady

**Status:** open. Its high readings were part of [W101](W101-rule-repeats-a-window.md).

**Found by** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, written by a model.

**How it shows.** Of 20 calls a window to a cut-off region, a rule over five windows read 12 and 16. While the region caught up, one over a window read 40. Each answer had a warning.
With callers that were up to two windows late, a rule over five windows then read 10 of 100 calls as from `(caller not seen)`, with no warning. Their sum was right.

**Cause.** Such a call counts in its caller's region until it is joined, and then in its callee's. A rule reads each region at its own newest window, so it adds up two different times.
Late callers that were joined while the region was overdue counted then, so its backlog lacks them.

**What a fix needs.** A rule would have to read calls between two regions at the earlier of their times, and still show failed calls to a cut-off region at once. That has not been tried.

**Tests.** `TestCallsToARegionReadAsSteadyWhileItIsBehind` in `internal/center`.
