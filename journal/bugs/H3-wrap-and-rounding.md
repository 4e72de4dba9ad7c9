# H3: totals wrap, and estimates are rounded

**Status:** open.

**Found by** an independent test of the clients and connectors, run by a model, and another of the center's answers.

**How it shows.** With 70% sampling and one span a window, an instant query gave 29 and a graph 20.

**Cause.** The sum of nanoseconds has no bound. Each step of each series is rounded to whole spans (`center/sums/sums.go`).

**Tests.** Expected to fail: the scripts `clients/profile_nanos_wrap` and `answers/estimate_rounding` in `test/cases`.
