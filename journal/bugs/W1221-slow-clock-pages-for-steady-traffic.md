# W1221: a steady service whose spans come over ten minutes late gets a critical page

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** Steady traffic pages nobody (docs/reference/alerting.md: only "chance can still page"). Spans may be 24 hours late.

**How it showed.** Plain use, no fault. A service's host has a clock that is 11 minutes slow, or its spans are relayed that late. Nothing about it changes. Alertmanager gets `ServiceChanged`, `less_traffic`, `critical`: "traffic went from 10.0 to 0.0 a second".

**Runs.** `slow_clock_pages_for_steady_traffic` (15 minutes). `--control`, 9 minutes slow: no page. It also showed with default windows and 12 minutes, where 3 and 5 minutes paged nobody. The alert went on firing.

**Cause, by reading.** `Lateness.model` (center/query/lateness.go) reads only the last `LateReach` (10 minutes) of each model. A service that is later than that is in none of it, so it is not late at all, and its newest windows pass for whole and empty. `stark` then fires at once.

**Tests.** `alerts/slow_clock_pages_for_steady_traffic` is expected to fail.
