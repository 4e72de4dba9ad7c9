# W1207: in a flood, Pyroscope's graph of one operation falls with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** profiles.md, "Operations": an operation's total is exact, "and the answer warns of the rest"; marks.md, `stacks-coarsened`. It is a remainder of W502.

**How it showed.** 40 pprofs of 1 s, all labelled `span_name=checkout`, are acknowledged in a flood. `SelectSeries` with `{service_name="shop",span_name="checkout"}` gives 9 or 12 s, with no `Tracefold-Warning` and no `tracefold_warning` series. With all profiles counted the graph just ends. With `groupBy: span_name` the time moves to a series without a label. `/tracefold/v1/profile?operation=` does warn.

**Runs.** 2 of 2, and once by hand. The control (no flood) has 40 s.

**Cause.** `eachSeries` (internal/center/grafana/pyroscope/series.go) takes `p.OfOperation(name)` and never looks at `p.Unattributed()`. The coverage of `query.EachProfile` has no `stacks-coarsened`, even `WithStacks`. By reading, stacks that were pruned for the link do the same.

**Tests.** `floods/operations_time_vanishes_in_a_flood` is expected to fail.
