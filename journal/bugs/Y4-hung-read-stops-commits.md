# Y4: one edge's hung reads stop its region's commits

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** No window is committed until the disk answers, and the region comes to refuse all data.

**Likely cause.** The merge waits for that edge's chunk, and nothing blames that edge.

**Tests.** `region/hung_scratch_read` in `test/cases`.
