# F8: searches leave joined traces in pieces

**Status:** open.

**Found by** an independent test of the center's answers, run by a model, and another of the model under stress.

**How it shows.** 50 of 50 exported traces of four spans looked up as two. Beside a backlog, 0 of 200 live traces were joined.

**Cause.** A search opens only models within 30 s (`center/query/traces.go`), and its cache's key lacks the joins. A model's place in time is taken from its busiest window (`model/regen/engine.go`).

**Tests.** Expected to fail: the scripts `answers/far_join`, `stress/backfill_breaks_joins` and `answers/stale_search` in `test/cases`.
