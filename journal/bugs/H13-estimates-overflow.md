# H13: estimates overflowed

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** 300 spans with `ot=th:ffffffffffffff` made PromQL's estimate of all spans -9.2e18.

**Cause.** Weighted counts were 64-bit integers with no bound.

**Fix.** PromQL reads the spans of each weight apart, and multiplies as floats. The API scales a series down to 2^62, which keeps its shares and percentiles, and sets `may_be_low`.

**What it left** was the UI's sum of such series: [H3+](H3+-ui-rounds-estimates.md), which is fixed.

**Test.** `TestEstimatesDoNotOverflow`, which failed before.
