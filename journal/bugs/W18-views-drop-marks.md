# W18: the timeline, the rate chart and call trees are wrong with no mark

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** About 500 timelines had 1 to 3 of their 4 spans. A chart added up to 200 requests for 100. A late callee was called gone.

**Cause.** Each of these routes works out its own marks, and drops some that `operations` has.

**The rate chart is fixed.** It now only spreads each step's count from the sums over its 5 s. `TestTheTableOfServicesFollowsAJoin` in `internal/center/webui` checks it.

**Call trees are fixed.** Having read every model no longer proves that a call is gone, if one range has clearly more calls that only a join connects. The page then names the late callee. `TestALateCalleeIsNotGone` in `internal/center/webui` checks it.

**The timeline is fixed.** Any service that was present was trusted to be whole. The reader now looks at the flag that a model stores for one that a shard turned away, so totals by service are marked too. `TestAServiceThatOneShardTurnedAwayIsMarked` in `internal/center/query` failed before.

**Tests.** `readers/timeline_of_folded_service`, `readers/ui_rate_counts_nested` and `readers/call_tree_says_gone` in `test/cases`.
