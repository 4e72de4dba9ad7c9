# W1621: a search by duration missed the spans of a model that had given up precision

**Status:** fixed.

**Found by** a model-run tester of the center. 0ab53f81 had it if no other model of the window matched, and [a change for speed](../queries-on-seven-nodes.md) made each model need its own match.

**How it showed.** A short link cost one service its precision, so its durations were within 4.4%. Of twelve durations that it had served, searches for seven found none of its spans.

**Cause.** The sums choose which models a search opens. They hold only the middle of such a model's wide bucket, and the search tested that.

**Fix.** The test allows for the row's error.

**Tests.** `TestASearchByDurationFindsTheSpansOfWideBuckets` in `internal/center/query`.
