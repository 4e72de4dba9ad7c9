# D12: queries hang or ignore their limit

**Status:** open.

**Found by** an independent test of the model under stress, run by a model, and another of the center's answers.

**How it shows.** A search ran for over 50 s and kept a core after its client had gone. Eight graphs held every slot for 78 s.

**Cause.** Assembling a refused trace and matching claims are quadratic, and seldom look at the context (`model/regen`). Prometheus's engine looks once a series, and steps times range has no bound.

**Tests.** Expected to fail: the scripts `stress/search_cut_trace` and `answers/promql_no_timeout` in `test/cases`.
