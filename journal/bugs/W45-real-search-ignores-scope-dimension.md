# W45: a search of real traces ignores dimensions of the scope

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** A search of real traces finds none by an added dimension such as `otel.scope.name`.
`where=otel.scope.name=lib` found no trace, though traces had that scope.

**Cause.** `pspan.Row` saw neither the scope, the status message nor the events' names. The search also never asked whether a key is a dimension.

**Fix.** It sees them, and `/real/traces` refuses an unknown key as the other routes do.

**Wrong at first.** The first event's name was taken, and intake takes the last.

**Tests.** `TestARealSpanHasTheDimensionsThatIntakeMakes` in `internal/span/record`. The first to show it was `readers/real_search_ignores_scope_dimension` in `test/cases`.
