# W1206: in a flood, PromQL and the timeline count nested requests twice with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** marks.md, `counted-only`: "a service is flagged where its requests served or calls sent lack their parents"; promql.md: `warnings` name "coarsened data", and `tracefold_nested=""` counts each request once. It is a remainder of W504.

**How it showed.** While a region only counts, 100 inner server spans that fail come a seal before the 100 outer ones that succeed. `operations?kind=served` has too many requests, and flags them `coarsened`. PromQL's `traces_span_metrics_calls_total{tracefold_nested=""}` gives 178 and 189 for 100 with no warning, so an alert on the error rate fires on errors that no request had. By hand, with all traces counted: `timeline?kind=served` had 60 requests and 30 errors for 30 and 0 with `incomplete: []`, and Jaeger's `/api/metrics/calls` had twice the rate with no warning. (The timeline gets `nested-later` by luck if some other trace of the window was whole and joined.) The recorded run of seed 1202 met it on its own, as 876 for 875 in an unmarked window.

**Runs.** 2 of 2, and once by hand. The control (no flood) has 100.

**Cause.** `flagLoose` (internal/center/query/loose.go) only sets a flag on points of sums. `Engine.Timeline` (timeline.go) never asks for it, and only has `nestedByJoins`. Why PromQL loses the flag was not traced. No code in marks.md stands for this doubt.

**Tests.** `floods/flood_counts_nested_requests_unmarked` is expected to fail.
