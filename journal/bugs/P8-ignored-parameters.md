# P8: parameters that change an answer were ignored

**Status:** fixed.

**How it showed.** Monitor's `filter=deployment.environment:prod` gave the error rate of all environments, with status 200.

**Cause.** Only the center's own lists refused what they did not know. Going through every route found more:

| Ignored | Now |
|---|---|
| Monitor's `filter`, `tag` and `tags`, which two proposals to Jaeger use | Obeyed for dimensions and regions. Any other key is refused |
| A search's `lookback` without a `start`; `raw`; `spanKind` in a service's list of operations | Obeyed |
| `region` on `regions` | Obeyed |
| A parameter of another of Jaeger's routes, such as `service` in a v3 search; any unknown `query.*`; `offset`; a negative duration; a misspelled kind | Refused |
| `extra_label` and `extra_filters`, which vmalert can send; `match[]` beside a query; `region` in PromQL | Refused |
| `lookback_delta`, and VictoriaMetrics's `max_lookback` | Refused |
| A second value, as in `service=a&service=b`; any filter on one real trace | Refused |

**Options.** Refusing every unknown parameter is simplest, and the center's own API does so. Jaeger and Prometheus ignore unknown ones, and their clients rely on that, as with Grafana's `refId` and vmalert's `step`.
One that we had not foreseen would break a whole data source. So those two APIs refuse by name: whatever narrows an answer on another route, or in a compatible server.

We first let `lookback_delta` through, reasoning that a gap ends a series as a stale marker does in Prometheus, whatever the lookback. But someone who sets it wants values carried over a gap, and got none, with status 200.
Obeying it would show an old value as the present one, against the promise that a gap shows as a gap. So it is refused.

**What stays.** A look-up by id takes `start` and `end` as hints that it does not need.
The routes under `/ui/api/`, which only the pages read, still ignore a parameter that they do not take, a second value and a malformed `shape`. Where a page cannot apply one of its filters to a table, it says so.

**Tests.** `TestMonitorObeysItsFilters` and `TestNoRouteIgnoresAParameterThatWouldChangeItsAnswer` in `internal/center`, which failed before.
