# L11: a spool is discarded if an older snapshot ran in between

**Status:** fixed.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** 0 of 1,770 spooled spans counted. Their windows were marked.

**Cause.** Two models passed for replays of each other if they shared a writer, which is a whole run of an edge process.

**Fix.** Each entry has, for each writer, the first and the last time on the frames that it took. Two models can share data only if those stretches overlap ([design](../one-commit.md)).
The one spooled model that does overlap the snapshot is still not counted: see [L30](L30-partly-replayed-model.md).

**Cost.** An entry grows by 30 bytes for each writer, and a window's record by about 60.

**Tests.** `TestASpoolCountsThoughTheRegionRanFromAnOlderSnapshot` in `test/sim`, and `restore/newer_disks_after_restore` in `test/cases`.
