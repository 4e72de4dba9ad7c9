# Y30: a duplicate of a late span could count twice in a flood of late spans

**Status:** fixed. It is what the fix of [L40](L40-duplicate-behind-late-trickle.md) left.

**Found by** the model that fixed L40, from the code.

**How it showed.** A span first came after 8 other windows had had spans of the same seconds, and again after 32 more such windows were over 16 minutes old. If late spans or a clock that stands still had used up the shard's time for look-ups, it counted twice, in a marked window.

**Cause.** Each window has its own files, so the cost of a look-up grew with the windows that had the span's moment, and had to be cut short.

**Fix.** A shard [merges the old fingerprints of such a moment](../merging-old-fingerprints.md), and no look-up is cut short any more. That file has the costs.

**Tests.** `TestADuplicateIsFoundInAFloodOfLateSpans` in `internal/edge/dedup` now makes a real flood, and fails without the fix. The other tests of `merged_test.go` cover files that come, go or break, and a disk that is full or fails.
`TestAClockThatStandsStillCostsBoundedReads` had asserted the budget and its doubt. It now asserts that each file is read once, and that nothing is forgotten.
It is looser in one way: the first look-up may now cost two reads for each file, where it had a fixed bound.
`TestLateSpansThatWereNotLookedForEverywhereAreMarked` in `internal/edge/leader` is gone with the budget. `TestNoTroubleOfTheScratchDiskChangesAVerdictOnOldFiles` shows that no file is skipped without a merge either,
and `TestSpansThatAShardCouldNotLookForAreMarked` in `internal/edge/leader` guards the mark for the one doubt that is left, a lost file.
