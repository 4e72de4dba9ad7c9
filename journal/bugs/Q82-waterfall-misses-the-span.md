# Q82: a waterfall did not mark a search's match, or dropped the span that mattered

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** No span was marked after a search by a gRPC status, an array's element, `cloud.region` or an attribute's old name. In a trace of 25,001 spans, the cap dropped the one that took 40% of the time, and "Next error" took 10 s.

**Cause.** The browser compared the texts that it shows, by other rules than the search. The cap kept only failures and the top. The page drew every row up to the open one.

**Fix.** The center marks the matches, by the test that selects real traces. The cap first keeps the 500 longest spans, the 500 with most time on the critical path, and the matches of a narrow search. The page draws 1,000 rows around the open one.

**Tests.** `TestAWaterfallMarksWhatASearchMatched` and `TestAGiantTraceKeepsItsSlowSpanAndTheMatchOfASearch` in `internal/center/webui` are new with the code that they call. `TestTheFailingSpanOfALongTraceCanBeReached` in `test` now counts the rows, and failed before.
