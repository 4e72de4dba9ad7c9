# H7: some PromQL quantiles pass 1.1%

**Status:** fixed.

**Found by** a model's reading of this journal ([promql](../promql.md)).

**How it showed.** Every span took 104 ms, and the p99 of a classic histogram, multiplied by 1, was 108.0.

**Cause.** The engine interpolates within a bucket, unless the quantile can be handed to the read. A classic histogram's buckets were also twice as wide as the model's.

**Fix.** Under `histogram_quantile`, a classic histogram has the model's own buckets. The engine's answer only chooses a bucket, and the value is its middle (`prom/quantile.go`). The quantile 0 was 0 for a classic histogram, and is now the first bucket that holds a span.

**Cost.** Such a query reads 1,219 series for each classic histogram, not 611, so it meets the limit on samples at half the size.

**Left as it is.** A query that chooses its own bounds with `le`, or takes the quantile in another Prometheus, interpolates between those bounds.

**Tests.** `TestEveryQuantileIsWithinItsBoundOrWarns`, which failed before. `TestQuantilesOfEveryFormAreWithinTheDeclaredError` now allows 1.1% for every form, and tries five quantiles.
