# Y111: a region that had been off reported a stall as it started

**Status:** fixed.

**Found by** an independent test, run by a model, in the log of `TestFrozenDirectories`.

**How it showed.** A region that started from two-day-old data logged the error `The region makes no progress`, as "no node can store data on two disks". For a second, `status` and `tracefold_edge_stalled` said so too.

**Cause.** A stall is 15 s between the last cut and the last evidence of a write. The first cut can come before the first write, so the time for which the region was off counted.

**Fix.** A node reports no stall in its first 15 s. That already held for the lack of cuts.

**What went wrong first.** The simulation did not show it by itself, as its first write is in time. The test delays that write.

**Cost.** A node that joins a region with failing disks says so up to 15 s later. The other nodes go on saying so.

**Tests.** `TestARegionThatWasOffDoesNotBlameItsDisks` in `test/sim`.
