# W29: paced backfill is marked as a shortage of memory or disk

**Status:** open.

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** A window in which backfill was paced says that a node was short of memory or disk.
The refusal named the backfill, and the window's mark named the wrong cause.

**Likely cause.** `edge/refusals.go` counts refusals without their reason, and `markPushback` fills in that text.

**Tests.** `record/backfill_mark_blames_memory` in `test/cases`.
