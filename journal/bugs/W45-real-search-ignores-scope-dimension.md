# W45: a search of real traces ignores dimensions of the scope

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** A search of real traces finds none by an added dimension such as `otel.scope.name`.
`where=otel.scope.name=lib` found no trace, though traces had that scope.

**Likely cause.** `Dimension` in `center/archive` and `pspan.Row` see neither the scope nor the status message.

**Tests.** `readers/real_search_ignores_scope_dimension` in `test/cases`.
