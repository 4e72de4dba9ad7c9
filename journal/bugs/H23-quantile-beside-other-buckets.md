# H23: other guards took a quantile past 1.1%

**Status:** fixed. It was left by the fix of [H22](H22-quantile-under-a-guard.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** With `* on () group_left () (sum(rate(..._bucket{le="250"}[1m])) > bool 0)` under `histogram_quantile`, a p99 of 104 ms read 108.0. So it did when divided by a `scalar` or a `histogram_count`, and with `le!~"none"`.
In a test, a guard after `and` that does choose bounds gave 132.8, where the same bounds in the selector gave 108.0.

**Cause.** The fix of H22 had lists of the operators that guard and of the matchers that choose nothing.

**Fix.** `bucketSources` follows the bound through the expression, and only selectors whose buckets reach the quantile, or are matched with those, count. A matcher is tried on the bounds themselves.

**Cost.** Such queries read twice as many series, as other quantiles of a classic histogram do.

**Wrong at first.** An `unless` that is matched on `le` counted as choosing bounds, so one that took out `le="250"` read 108.0.

**Tests.** `TestAGuardLeavesAQuantileWithinItsBound` in `internal/center` has eight more queries, which failed before, and one for that `unless`.
