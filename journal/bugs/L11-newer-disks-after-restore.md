# L11: a spool is discarded if an older snapshot ran in between

**Status:** fixed.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** 0 of 1,770 spooled spans counted. Their windows were marked.

**Cause.** Two models passed for replays of each other if they shared a writer, which is a whole run of an edge process.

**Fix.** Each entry has, for each writer, the first and the last time on the frames that it took. Two models can share data only if those stretches overlap ([design](../one-commit.md)).
The one spooled model that does overlap the snapshot is still not counted: see [L30](L30-partly-replayed-model.md).

**Cost.** An entry grows by 24 bytes for each writer, and a window's record by about 55.
The center stores an entry in two labels. With the times in milliseconds, that made the center of 1 MiB in `TestOldFingerprintsGiveWayToNewData` expire a window. So they are in seconds, as in the frames, and the labels are compressed.

**Tests.** `TestASpoolCountsThoughTheRegionRanFromAnOlderSnapshot` in `test/sim`, and `restore/newer_disks_after_restore` in `test/cases`.
