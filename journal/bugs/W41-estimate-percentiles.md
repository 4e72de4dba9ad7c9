# W41: estimated percentiles are off by one rank

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** For few sampled spans, a percentile in the `estimate` of `operations` can be that of the next span in order, which may be far off. PromQL is right.
At 10% sampling, a p99 read 5 s for 20 ms.

**Cause.** Each weight's histogram was rounded to whole spans before its rank was taken.

**Fix.** That of [H3+](H3+-ui-rounds-estimates.md). Each span weighs a whole number of parts, so one weight moves no percentile.

**Tests.** `TestAnEstimatesPercentileHasTheRightRank` in `internal/center/webui`, which failed before, and `readers/estimate_percentiles` in `test/cases`.
