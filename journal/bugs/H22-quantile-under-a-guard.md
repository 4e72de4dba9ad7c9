# H22: a guard took a quantile past 1.1%

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** With `and on () (sum(rate(..._bucket{le="+Inf"}[1m])) > 0)` under `histogram_quantile`, a p99 of 104 ms read 108.0.

**Cause.** The fix of H7 left the quantile to interpolation if any selector under it named `le` or read another kind of histogram, even one that supplies no bucket.

**Fix.** Selectors after `and` and `unless` do not count, nor does one of the last bucket alone. A matcher that takes every bound chooses none. [H23](H23-quantile-beside-other-buckets.md) replaced this rule.

**Cost.** None.

**Tests.** `TestAGuardLeavesAQuantileWithinItsBound` in `internal/center`, which failed before.
