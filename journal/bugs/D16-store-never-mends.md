# D16: a bad sector or a deleted directory is never mended

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** 84 windows waited behind the unreadable one. The center without its directory had 0 of 391 files after 330 s.

**Cause.** An I/O error on the last copy always counted as passing (`node/store/scrub.go`). The directory was made only at the start, and failed repairs counted as done.

**Fix.** A write that finds no directory makes it again, and starts a fast check of the disk. A repair counts once it is written. A node denies a copy, but keeps it, once the same read has failed for five minutes while a new file can be written and read back from the device.

**Why that is evidence.** One I/O error proves nothing, and neither does a disk on which everything fails: both are still waited for. A file that alone stays unreadable on a working disk is how a bad sector shows, and how btrfs and ZFS show a flipped byte. To wait for ever would fill the spool, and stop a region for one window. Every other holder must still deny the file before it is lost.

**Cost.** If one file's reads fail for over five minutes on every holder and then mend, its window has been delivered as lost.

**Tests.** `TestOnlyALastingErrorOnAWorkingDiskIsABadSector` and `TestADeletedDirectoryIsFilledAgain` in `internal/node/store`; the cases `disks/bad_sector_blocks_spool` and `disks/deleted_directory_never_mends`.
