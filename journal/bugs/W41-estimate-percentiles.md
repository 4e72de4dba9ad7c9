# W41: estimated percentiles are off by one rank

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** For few sampled spans, a percentile in the `estimate` of `operations` can be that of the next span in order, which may be far off. PromQL is right.
At 10% sampling, a p99 read 5 s for 20 ms.

**Likely cause.** `Value.AddTimes` in `center/sums` rounds each weight's total to whole spans, and `Quantile` takes the ceiling of a rounded count.

**Tests.** `readers/estimate_percentiles` in `test/cases`.
