# W29: paced backfill is marked as a shortage of memory or disk

**Status:** fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** A window in which backfill was paced said that a node was short of memory or disk, on a node with plenty of both.

**Cause.** Nodes counted refusals without their causes, and the leader used that text whenever the cut had none.

**Fix.** A node reports the cause of its last refusal, which goes into the cut and the mark. That also covers old requests that wait for nodes that are away. A window with several causes names one.

**Tests.** `TestPacedBackfillIsMarkedAsSuch`, and `record/backfill_mark_blames_memory` in `test/cases`.
