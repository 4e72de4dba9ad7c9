# H24: a filter that dropped empty buckets halved a quantile

**Status:** fixed. It was left by the fixes of H22 and [H23](H23-quantile-beside-other-buckets.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** `histogram_quantile(0.5, sum by (le) (rate(..._bucket[4s])) > 0)` gave 2,815 ms for a true 5,006, with no warning. So did `!= 0`, and `unless ... == 0`.

**Cause.** The engine takes a classic histogram's first bucket to begin at 0. With the empty ones filtered out, a rank in the lowest occupied bucket was interpolated from 0, and the result named a far lower bucket.

**Fix.** Whatever the expression, the quantile is given an empty bucket just below each histogram's lowest (`withEmptyBucket` in `prom/quantile.go`). Bounds that a query chooses with `le` are left alone.

**Cost.** One more pass over the buckets at each step of such a quantile. It was not timed.

**Tests.** `TestAGuardLeavesAQuantileWithinItsBound` in `internal/center` has three more queries, which failed before. It now asks for the median too, as p99 is near the top of the bucket and hid this.
