# Y20: one model can still need more than the center's memory

**Status:** partly fixed: short windows no longer make it worse.

**Found by** a model's reading of the fix for Y1.

**How it shows.** Summing takes about 300 bytes for each row in each window of a model, and more for client spans. A model that needs more than `memory_bytes` is summed alone, but whole.

**Cause.** Spans under 15 minutes late were not paced, which was 90 windows of every row if they last 10 s. Pacing now begins at 15 windows if that is sooner, so a model can still have 15 of every row. Models that c298602d spooled were not paced by rows at all.
The center would have to keep the guide and the notes on disk.

**Fixed beside it.** A model kept all its memory for summing while its files were stored, so a slow disk held up other regions. It now keeps only the size of those files.

**Tests.** `TestRecentLateWindowsAreBounded` in `internal/edge`, and `TestAModelThatIsBeingStoredKeepsNoOtherFromBeingSummed` in `internal/center/ledger`. Expected to fail: `TestFifteenWindowsOfManyRowsFitASmallCenter` in `internal/center/ledger`.

**Tried, and not kept.** A model of 300,000 rows in 15 windows, with one span in each, is 3.1 MB. Summing it on three cores peaked at 2,463 MB of heap, against an estimate of 2,354 MB.
The largest part was the classes of values that the guide needs, at 1,069 MB. The guide itself was 264 MB. A prototype kept no classes for services whose values do not vary, and discarded the guide as if it went to disk.
It still peaked at 833 MB, of which the outlines were 398 MB and the notes 271 MB. To fit 512 MiB, those two must be read in parts as well, which is a redesign of the tally.

**Measured again with version 7 of the model.** The query index of 100,000 rows in 15 windows peaked at 607 MiB of live heap, against an estimate of 781; 1672ed94 took 555. That was one run each, without the sums.
The classes of values took about 310 MiB, the outlines 150, and the index itself, which this run kept in memory, 100. So the parts that must be read piece by piece are the same as before.

**Weighed later, by arithmetic alone, and not built.** Edges could pace spans from 3 windows late, in place of 15. With 300,000 rows a model would still have about 1.65 million pairs, which is estimated at 845 MB, and every sender's queue would meet the pacing after a short outage.
Nor are late windows the only way past a small center's memory: the estimate for one ordinary minute of 30 million spans and 56 MB is 1.7 GB. So only a tally that works in parts can keep every model within `memory_bytes`.
