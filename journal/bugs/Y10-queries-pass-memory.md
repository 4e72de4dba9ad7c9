# Y10: one query takes the center past its memory

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** A center with 1 GiB passed 2 GiB.

**Likely cause.** Patterns, long labels and a trace that is being assembled are not charged.

**The part that is fixed.** An open overview did the same, as its caches were bounded by entries. It now uses the engine's cache, which is bounded in bytes. `TestAnOpenOverviewKeepsNoMoreThanTheCacheHolds` in `internal/center/webui` kept 21.7 MB with a cache of 4 MiB before that.

**Tests.** `readers/promql_outgrows_memory`, `limits/search_builds_huge_trace` and `limits/overview_cache_passes_memory` in `test/cases`.
