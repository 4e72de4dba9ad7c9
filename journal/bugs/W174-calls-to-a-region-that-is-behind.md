# W174: a rule reads calls to a region that is behind as unsteady

**Status:** open. Its high readings were part of [W101](W101-rule-repeats-a-window.md).

**Found by** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, written by a model.

**How it shows.** Of 20 calls a window to a cut-off region, a rule over five windows read 12 and 16. While the region caught up, one over a window read 40. Each answer had a warning.
With callers that were up to two windows late, a rule over five windows then read 10 of 100 calls as from `(caller not seen)`, with no warning. Their sum was right.
Calls from that region to callees that are two windows late are also off for one range after a cut, with no warning. This was left over from [W175](W175-late-failures-read-low.md).
Over four windows of 30 calls, `increase` read 150 for 120, `rate` read up to 45 a window, and the `rate` of the count of server durations read 15.
In one run on real processes, commit 757cb055 read that `increase` right, so this part is probably a regression from 65a9f496.

**Cause.** Such a call counts in its caller's region until it is joined, and then in its callee's. A rule reads each region at its own newest window, so it adds up two different times.
Late callers that were joined while the region was overdue counted then, so its backlog lacks them. The same goes for the calls that late callees withdrew from it meanwhile.

**What a fix needs.** A rule would have to read calls between two regions at the earlier of their times, and still show failed calls to a cut-off region at once. That has not been tried.

**Tests.** `TestCallsToARegionReadAsSteadyWhileItIsBehind` and `TestCallsToLateCalleesReadAsSteadyAfterTheCallersWereCutOff` in `internal/center`.
