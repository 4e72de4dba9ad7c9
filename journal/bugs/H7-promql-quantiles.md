# H7: some PromQL quantiles pass 1.1%

**Status:** open.

**Found by** a model's reading of this journal ([promql](../promql.md)).

**How it shows.** Every span takes 104 ms, and the p99 of a classic histogram, multiplied by 1, is 108.0.

**Cause.** The engine interpolates in coarser buckets than the model's, unless the quantile can be handed to the read (`center/prom/histogram.go`).

**Tests.** Expected to fail: `TestEveryQuantileIsWithinItsBoundOrWarns` in `internal/center`. No test shows native histograms, which can be 2.9% off.
