# W160: after a backlog, a rule's error ratio passed 100%

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** Five runs read 9.5%, 12%, 18%, 33% and 200%, where no window had over 10%.

**Cause.** The fix of [W53](W53-backlog-raises-long-rate.md) judged each series alone. The total had new spans and dropped the backlog. The errors had none, and kept it.

**Fix.** A whole service is judged, whatever the selector takes of it, and all its series follow.

**Cost.** A backlog's errors now leave a `rate` with the rest of it, after one run. `increase` keeps them.

**Tests.** `TestABacklogLeavesBothSidesOfARulesRatioTogether` in `internal/center/prom` failed before, with a ratio of 1. `readers/backlog_inflates_error_ratio` in `test/cases`.
