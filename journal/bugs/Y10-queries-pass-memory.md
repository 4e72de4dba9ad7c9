# Y10: one query, or an open overview, takes the center past its memory

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** A center with 1 GiB passed 2 GiB.

**Likely cause.** Patterns, long labels and a trace that is being assembled are not charged. The overview's cache is bounded by entries and not by bytes.

**Tests.** `readers/promql_outgrows_memory`, `limits/search_builds_huge_trace` and `limits/overview_cache_passes_memory` in `test/cases`.
