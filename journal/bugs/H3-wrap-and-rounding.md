# H3: totals wrap, and estimates are rounded

**Status:** fixed. The wrap was fixed with [A5](A5-raw-data-freed-unproven.md).

**Found by** an independent test of the clients and connectors, run by a model, and another of the center's answers.

**How it showed.** With 70% sampling and one span a window, an instant query gave 29 and a graph 20.

**Cause.** The sum of nanoseconds had no bound. Each step of each series was rounded to whole spans (`center/sums/sums.go`).

**Fix.** PromQL, and so Monitor, reads the spans of each weight apart and multiplies as floats. The UI's own charts still round each step.

**Test.** `TestEstimatesAreNotRoundedInEachWindow`, which failed before.
