# D16: a bad sector or a deleted directory is never mended

**Status:** open.

**Found by** an independent test of disk faults, run by a model.

**How it shows.** 84 windows waited behind the unreadable one. The center without its directory had 0 of 391 files after 330 s.

**Cause.** An I/O error on the last copy always counts as passing (`node/store/scrub.go`). The directory is made only at the start, and failed repairs count as done.

**Tests.** Expected to fail: the scripts `disks/bad_sector_blocks_spool` and `disks/deleted_directory_never_mends` in `test/cases`.
