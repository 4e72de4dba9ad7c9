# Y140: a sender with a random clock cost a new shard millions of reads

**Status:** fixed. It came with the fix of [Y30](Y30-duplicate-in-flood-of-late-spans.md), and was never released.

**Found by** an independent test of that fix, run by a model.

**How it showed.** An index had two days of files, each with 3,000 spans of random ends, which is 50 a second. Its first 3,000 look-ups made 2.6 million reads, each of which is a call to the store.
It then held 516 MB, and reported 14. Every restart or move of partitions makes such an index, and the region commits nothing until it is through.

**Cause.** Such a file has nearly all 1,024 groups, and the sender asks about all of them. Each group was merged by itself, with a read for each file, and with every file's directory in memory.

**Fix.** A file with very many groups is [merged whole](../merging-old-fingerprints.md#wide-files), in a few reads, and its directory is then dropped.

**Tests.** In `internal/edge/dedup`, `TestARandomClockCostsAFewReadsForEachFile` failed before. `TestVerdictsOnWideFilesSurviveEveryTrouble` covers files that come, go or are away, and a scratch disk that fails.
