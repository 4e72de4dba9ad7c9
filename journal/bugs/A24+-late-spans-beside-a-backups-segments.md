# A24+: after a restore, new late spans never count

**Status:** fixed. It is what the fix of A24 left.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three edges were backed up some seconds apart, and later restored. Of about 2,900 late spans that were then sent once, 21 to 107 never counted. Their windows had the restore's marks.

**Cause.** New late spans were kept out of a model only if it had segments that had lost their records. A backup's own segments have records, and are as likely to be counted already.
When those were read late, they shared a model with new late spans, and the center took all of it for a replay.
Conversely, the old late spans of a writer that had no such segment were set aside with the new ones, and spoiled their model.

**Fix.** Every segment from before the break counts as recovered, with or without its record.

**Cost.** After a restore, the shards read the first window twice, and new late spans show a window later.

**Tests.** `TestLateSpansCountBesideABackupsSegmentsThatAreReadLate` in `test/sim`, and `TestEveryWriterOfABackupIsReplayed` in `internal/edge/leader`.
