# D12: queries hang or ignore their limit

**Status:** searches are fixed. PromQL's graphs are open.

**Found by** an independent test of the model under stress, run by a model, and another of the center's answers.

**How it shows.** A search ran for over 50 s and kept a core after its client had gone. Eight graphs held every slot for 78 s.

**Cause.** A search assembled a refused trace again for each of its fragments, matched claims in quadratic time, and looked at its context only for some numbers of pieces.
Prometheus's engine looks once a series, and steps times range has no bound.

**Fix.** A search tries each top once, and looks at its context every 256 pieces or claims. For the claims, see [F9](F9-late-children-merge.md).

**Tests.** `TestASearchJudgesACutTraceOnceInEachWindowAndHeedsItsContext`. Expected to fail: the script `answers/promql_no_timeout` in `test/cases`.
