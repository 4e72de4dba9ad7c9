# H3+: the UI rounds estimates at each step

**Status:** fixed. It is what the fix of [H3](H3-wrap-and-rounding.md) left. It was also reported as H13+.

**Found by** a model's reading of the code and the documents.

**How it shows.** Its sum of four huge estimates also wraps.

**Cause.** Estimates were added as integers. At a weight of 4/3, one failure in three requests read as 25%. Four regions' huge estimates also made the chart's request panic.

**Fix.** The UI and the API read each weight's spans apart, as PromQL does, and add them as floats (`sums.Estimate`). Histograms count in parts of a span. The engine's own weighting is gone, and so is the UI's second read of sampled spans.

**Tests.** `TestEstimatesAreNeitherRoundedNorWrapped` in `internal/center/webui`, which failed before.
