# W1220: a few late spans blind the pager to a service's outage, for up to 10 minutes

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: an alert "fires at once" when "the service's error rate has tripled and risen by 10 points, or its traffic has stopped". The guide: "With the first window of an outage".

**How it showed.** Plain use, no fault. 5% of a service's spans come late, as from one pod of twenty with a slow clock, or from phones. Then every request fails. The center has 95% of them on time, but pages only once the stragglers' lateness has passed. Nothing in `status` or `receivers` says that the service is not judged.

**Runs.** `stragglers_blind_the_pager` (5 s windows, 90 s late): paged after 98 s, and its twin without stragglers after 8 s. `--control`: 8 s and 8 s. It showed in 2 of 2. With default windows and 6 minutes of lateness, a service that failed every request, and one that stopped, were paged after 440 s, against 80 s for a failure without stragglers.

**Cause, by reading.** `Lateness` (center/query/lateness.go) calls a service late once over 2% of its spans, and 10 in a model, are. `history.newTrack` (center/analysis/history.go) then cuts off all the windows within that lateness, up to `LateReach` (10 minutes), for every measure. A window that has 95% of its spans can show its error rate and percentiles, and even that its traffic has stopped.

**Tests.** `alerts/stragglers_blind_the_pager` is expected to fail.
