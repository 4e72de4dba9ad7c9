# Y1: one region's backlog kills the center at every delivery

**Status:** fixed.

**Found by** an independent test of limits and budgets, run by a model.

**How it showed.** 2,000,000 spans for 40,000 endpoints over 50 minutes took nodes past twice their `memory_bytes`.

**Cause.** Backfill was paced by operations, but the center pays for each row in each window, and had no bound on that. A model of 2.6 MB with 1,489,000 such pairs took 1,115 MB of heap:
330 MB for a service's rows before they were compressed, 163 MB for a sorted copy of its notes, 222 MB for two copies of the guide, and 105 MB for outlines that were no longer needed.

**Fix.** Edges pace by rows. The center adds up one row at a time, compresses rows as they come, adds a large chunk to the guide as it decodes it, and sums a large model one step at a time.
Models wait for a share of `memory_bytes`, by an estimate from their index, and one that needs more goes alone. The same model, as c298602d made it, now takes 465 MB. That still grows with the model, which is Y20.

**Cost.** A backlog of 40,000 endpoints now drains at 8 windows for each model. A model that is estimated at over a quarter of `memory_bytes` is no longer summed while it crosses the link.

**What failed.** We expected one allocation to dominate. With the two largest gone the peak was still 695 MB, now in chunks that waited for the guide, and after that 643 MB in steps that ran side by side.

**Tests.** `TestBackfillIsPacedByRows`, `TestABacklogsNamesTakeRoomOnce`, `TestBacklogsAreSummedWithinOneBudget`, and `limits/backlog_kills_center` in `test/cases`.
