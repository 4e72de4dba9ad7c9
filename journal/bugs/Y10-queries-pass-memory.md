# Y10: one query takes the center past its memory

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** A center with 1 GiB passed 2 GiB.

**Cause.** Patterns, long labels and a trace that is being assembled are not charged.

**Fix.** An open overview did the same, as its caches were bounded by entries. It now uses the engine's cache, which is bounded in bytes. `TestAnOpenOverviewKeepsNoMoreThanTheCacheHolds` in `internal/center/webui` kept 21.7 MB with a cache of 4 MiB before that.

PromQL's patterns are now measured before they are compiled, and the labels that a query makes are charged for each series that it reads. Charging only the calls above a selector would miss a label that `group_left` copies from the other side. `TestACostlyTextIsRefusedOnEveryRouteThatParsesOne` and `TestTheLabelsThatAQueryMakesCountAsItsMemory` in `internal/center/prom` failed before.

A search or a look-up now gives a trace up at the span for which it has no more room, so its message no longer has the trace's size. `TestASearchBuildsNoTraceThatItHasNoRoomFor` in `internal/center/query` allocated 38 MB before, and 6 MB after.

**Tests.** `readers/promql_outgrows_memory`, `limits/search_builds_huge_trace` and `limits/overview_cache_passes_memory` in `test/cases`.
