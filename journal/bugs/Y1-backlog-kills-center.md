# Y1: one region's backlog kills the center at every delivery

**Status:** open.

**Found by** an independent test of limits and budgets, run by a model.

**How it shows.** 2,000,000 spans for 40,000 endpoints over 50 minutes took nodes past twice their `memory_bytes`.

**Likely cause.** Backfill is paced by operations and not by rows, and applying a model has no bound on memory.

**Tests.** `limits/backlog_kills_center` in `test/cases`.
