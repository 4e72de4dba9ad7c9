# H3: totals wrap, and estimates are rounded

**Status:** open for the rounding. The wrap is fixed with [A5](A5-raw-data-freed-unproven.md).

**Found by** an independent test of the clients and connectors, run by a model, and another of the center's answers.

**How it shows.** With 70% sampling and one span a window, an instant query gave 29 and a graph 20.

**Cause.** The sum of nanoseconds has no bound. Each step of each series is rounded to whole spans (`center/sums/sums.go`).

**Tests.** Expected to fail: the script `answers/estimate_rounding` in `test/cases`.
