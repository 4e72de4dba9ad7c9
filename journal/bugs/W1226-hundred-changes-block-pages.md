# W1226: while 100 services have a lasting change, another's outage pages nobody

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: a stark rise in errors "fires at once", and the only limit is "At most 200 alerts are open".

**How it showed.** 105 small services of r1 fail every request, as when something that they share and that sends no spans is down. 100 alerts fire. Then half the requests of a service in r2, which is 16 times as large, fail. It gets no page, nor do five of the 105, and none is listed under `affected`. Its own `changes` has the change. `receivers` shows `firing: 100` and no error. A region of the design has 2,100 services.

**Runs.** `hundred_changes_block_pages` (`--real` adds a real Alertmanager): 2 of 2. `--control` (95 services): paged after 8 s. If the 105 stop instead of failing, 100 of them page, and the failing service does too, since it ranks higher.

**Cause, by reading.** Incidents open only from the overview (`term.judge` in center/notify/alerts/incident.go), which is cut to `maxChanges` = 100 by the share of requests harmed (center/analysis/changes.go). The changes that already have an alert keep those places, for up to a day.

**Tests.** `alerts/hundred_changes_block_pages` is expected to fail.
