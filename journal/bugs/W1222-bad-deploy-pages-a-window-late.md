# W1222: an outage that comes with a new version does not fire at once

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: an alert "fires at once" when "the service's error rate has tripled and risen by 10 points". The guide: "With the first window of an outage".

**How it showed.** Plain use. A service goes from 0% to 100% failures as `service.version` changes: a bad deploy. It is paged a window later than the same outage without a new version, so a minute later by default. A canary that takes the whole service from 0% to 30% is late too.

**Runs.** `bad_deploy_pages_a_window_late`: 2 of 2, and once more in a larger run. With 10 s windows, 28 s against 18 s. `--control`: 17 s and 17 s. With default windows: 140 s against 80 s.

**Cause, by reading.** `change.stark` (center/notify/alerts/confirm.go) needs `c.Cause == value{}`, since a shift with a cause is of that value's spans alone. `blameDeploy` gives the change its version as cause at once, and the whole service's error rate is then never looked at.

**Tests.** `alerts/bad_deploy_pages_a_window_late` is expected to fail.
