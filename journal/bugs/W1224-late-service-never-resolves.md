# W1224: with two regions, a late service's alert is not resolved, and its next outage pages nobody

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: an alert is resolved when "the change has had an end for three windows". It fires on only "while one of its regions delivers nothing".

**How it showed.** Plain use, no fault. A tenth of a service's spans come two windows late or more, and the center has a second region, in which the service need not even run. The service fails and recovers. `changes` gives the change its end, but the alert fires on (by the code, for a day). It then takes in the service's next outage, which pages nobody.

**Runs.** `late_service_never_resolves`: 2 of 2, still firing 22 windows after the end; two outages gave one page, and its twin two. `--control` (no late spans): resolved after 3 windows, two pages.

**Cause, by reading.** `behind` (center/analysis/delivery.go) takes the furthest `filled` of any region, and lists a region that has neither of the two windows before that whole. For a late service those are always `filling`, so `changes?service=` always has `unknown: ["r1"]`. `incident.review` (center/notify/alerts/incident.go) never resolves while one of its regions is unknown.

**Tests.** `alerts/late_service_never_resolves` is expected to fail.
