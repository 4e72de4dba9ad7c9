# D12: queries hang or ignore their limit

**Status:** fixed.

**Found by** an independent test of the model under stress, run by a model, and another of the center's answers.

**How it showed.** A search ran for over 50 s and kept a core after its client had gone. Eight PromQL graphs held every slot for 78 s, so no rule ran.

**Cause.** A search assembled a refused trace again for each of its fragments, matched claims in quadratic time, and looked at its context only for some numbers of pieces. Prometheus's engine looks once a series, and one series' steps times its range has no bound.

**Fix.** A search tries each top once, and looks at its context every 256 pieces or claims. For the claims, see [F9](F9-late-children-merge.md). Every PromQL function over a range looks at the context at each step (`prom/cancel.go`). Graphs may take six of the eight slots.

**Cost.** A map look-up for each step of such a function, and two graphs fewer at once.

**Considered.** A limit on steps times range would refuse cheap queries that work, such as a month's `avg_over_time`. Cutting a graph into shorter ones changes `@ end()`, and does nothing for a subquery within a subquery.

**Tests.** `TestASearchJudgesACutTraceOnceInEachWindowAndHeedsItsContext`, and `TestHeavyGraphsEndWithTheirClientAndHoldUpNoRule`, which failed without the look at the context; the case `answers/promql_no_timeout`.
