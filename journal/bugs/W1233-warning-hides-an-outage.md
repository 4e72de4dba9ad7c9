# W1233: while a service has a warning, its outage pages nobody

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: an alert "fires at once" if the error rate has tripled and risen by 10 points, or the traffic has stopped, and "a warning never takes in what is critical".

**How it showed.** Plain use, no fault. A bot makes a service answer 60% of its requests with 429. That is a `warning`, which deploy/alertmanager.yaml sends to `tickets`. Fourteen windows later, 30% of its requests fail, or it stops altogether, or it gets three times slower. No critical alert comes in the 18 windows after that, and the warning's text does not change. `changes?service=` lists both changes.

Likewise one critical alert hides another kind that begins 14 windows later: errors of 15% behind a slowdown, and a stop behind errors of 50%.

**Runs.** `warning_hides_an_outage` (`--real` adds a real Alertmanager), and five services in a larger run. `--control` has no 429s.

**Cause, by reading.** Incidents open only from the overview (`term.judge` in center/notify/alerts/incident.go). That has one change for each service, the one with the most `harm`, whatever its severity (`standsFor` in center/analysis/changes.go). So the guard in `incident.is` never sees the critical one. `review` does fetch all of the service's changes, but opens nothing from them. W1226 has the same root.

**Tests.** `alerts/warning_hides_an_outage` is expected to fail.
