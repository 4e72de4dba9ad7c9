# W1023, W1047: the APIs for Grafana leave out data from before a region's first window

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer, with no warning. Plain use is enough: a new region gets a saved recording, or what a Collector has queued.

**Promise.** 2, and "nothing is refused for being late". P10 made PromQL warn of such a range.

**How it showed.** `profiles` had 4 s, and `operations` 40 spans. For the same hour, Pyroscope's flame graph and series had 1 s, its menu lacked a service, and TraceQL's `count_over_time()` gave 10.

**Cause.** `Delivered` in `center/grafana/` starts every range at the region's `First`, though late data counts in earlier windows.

**Runs.** `grafana_hides_data_before_region`: 3 of 3 runs.

## Found again, as W1047

**Found by** a model-run tester of searches and queries: TraceQL's sums and models leave out the spans that ended before a region's first window.

**How it showed.** They count 10 of 50, with no message. `operations`, PromQL and the rings count 50. It takes a new region and a sender's backlog. `api.md` says that such spans "count in every answer".
`Delivered` in `center/grafana` moves the range's start to `First`.

## It now reaches root spans too

A model-run tester of the upgrade saw `{nestedSetParent<0} | count_over_time()` fall by 3,000 backfilled roots, in 2 runs of 2. 0ab53f81 counted roots in the rings, which have them, and the sums now answer.

**Tests.** `intake/grafana_hides_data_before_region` and `queries/metrics_skip_spans_before_first_window` are expected to fail.
