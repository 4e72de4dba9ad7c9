# W161: a rule read steadily late failures at 40%

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** Three calls in a thousand failed, and always came six windows late. A rule read 1.6 failures a window for 4, and missed their latency.

**Cause.** The fix of W53 took any late spans for a backlog, if they were under 2% of all.

**Fix.** A backlog must also have at least half a window's spans, and at least 20.

**Tests.** `TestAFewSpansThatAreAlwaysLateReadAsSteady` in `internal/center/prom` failed before. `readers/rule_reads_late_failures_low` in `test/cases`.
