# Y61: a short disk left acknowledged spans uncounted after one edge died

**Status:** fixed. The fix of [D104](D104-repairs-use-the-reserve.md) brought it, and no release has it.

**Found by** an independent test of the fixes for overload, run by a model.

**How it showed.** One edge of three had 400 MiB free, of `disk_bytes` of 8 GiB, so the other two held the segments. When one of those died, 640 acknowledged spans of its last second were still not counted three minutes later, and every new window was marked.

**Cause.** A segment's last frames count once it is closed with two copies. A disk with under five eighths of its reserve refused that copy, however small it was.

**Fix.** Such a disk still gives a quarter of its free space to the copies under way.

**Cost.** Closing can take a disk further into its reserve, though never to its end. A segment that is larger than that quarter, with no other disk to take it, still waits for room or for its holder.

**Tests.** `TestAShortDiskStillHelpsToCloseASmallSegment` in `internal/edge/segment`, and `gray/short_disk_keeps_segment_open` in `test/cases`.
