# W212: a filter on `job` matched nothing, and `by` an unknown label was silent

**Status:** fixed.

**Found by** independent tests of dashboards and of a new user's first day, each run by a model.

**How it showed.** An alert on `job="shop/pay"` was an empty success, for 12 failed spans. `sum by (carrier)` gave one total, and `traces_spanmetrics_size_total` nothing, both with no warning.

**Cause.** The check that refuses unknown labels let `job` and `instance` through, though no series had them. It looked only at filters, and only at those of one counter or histogram.

**Fix.** Span metrics have `job` as they do in Prometheus: `NAMESPACE/SERVICE`, or the service alone. The sums are read by service and namespace, and are then filtered and added up (`prom/job.go`).
A filter that needs a label which its metrics cannot have is refused, also for `instance`, for gauges and for patterns of names. `by` an unknown label and an unknown metric get a warning (`prom/unknown.go`).

**Considered.** To give every series `job` would change what `sum without (service_name)` returns, so a series has it only if the query names it, like a dimension's older name.
To refuse `by` an unknown label would stop a rule that works, as soon as its dimension is taken out of the settings. Its total is right, and only the split cannot be known.

**Wrong at first.** `job=""` matched nothing, as in Prometheus. An older test sends it as Grafana does for a variable that is not set, so it takes every job.

**Cost.** A query with `job` reads the table of rows, like any with a dimension. That was not timed.

**Tests.** `TestJobSelectsAndGroupsAsInPrometheus` and `TestNoQueryGetsASilentAnswerForANameThatTheCenterLacks` in `internal/center`. Both failed before.
