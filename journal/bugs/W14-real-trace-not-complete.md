# W14: a real trace lacks spans from before its `complete_through`

**Status:** fixed.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it showed.** That happens if the edge with its first spans has died, or if an edge was away when it became an exemplar.

**Cause.** Absences before the first known span were ignored. An edge is told only once to follow a trace, and the center took it that every edge had heard.

**Fix.** A trace with a missing parent may have begun at any time, so every earlier absence counts. A search that a node does not answer ends the time through which its exemplars are complete.

**Cost.** Few traces with a missing parent have a `complete_through`. While a node is dead, an exemplar's stays at its search, though later spans still come. Telling a returning node what to follow would move it on, but only after a second search of that node's ring.

**Tests.** `TestATraceWhoseStartMayBeOnADeadNodeIsCompleteThroughNoTime` and `TestAnExemplarIsNotCompleteOnANodeThatNeverHeardOfIt` in `internal/span/exact` failed before. The first to show it were `record/complete_without_its_start` and `record/exemplar_edge_away` in `test/cases`.
