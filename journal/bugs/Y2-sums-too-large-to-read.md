# Y2: the center confirms sums that it can never read

**Status:** fixed.

**Found by** an independent test of limits and budgets, run by a model.

**How it showed.** Queries failed with "corrupt data". If the names did not compress, the center could not store the sums, and the region stopped.

**Cause.** Rows were in order of window, so the copies of a name were too far apart to compress. A block of any size was written, but none over 1 GiB was read.

**Fix.** All windows of a row are written together, so its name takes room once. Queries, roll-ups and trims read a block of 8 MiB or more in parts, cut between rows.
That needs no new format, and also reads the blocks that c298602d stored.

**Cost.** Such a block is cached compressed, and unpacked for each query. The sums of Y1's backlog, whose names are short and alike, grew from 1.3 to 2.2 MB.

**Tests.** `TestABacklogsNamesTakeRoomOnce`, `TestALargeFrameIsReadInParts`, and `limits/sums_too_large_to_read` in `test/cases`.
