# D19: some things only grow

**Status:** partly fixed. Some tables are still outside the memory budget.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([memory-budget](../memory-budget.md)).

**How it shows.** After 8 s of failed syncs, every segment of that time was kept for good, though all were counted. A hung disk costs about two threads a second.

**Cause.** Any segment of an earlier epoch was kept. Calls to a hung disk were given up, but never ended.

**Fix.** A keeper deletes the copies of segments that it has seen listed, and reads the others again before it does (see A7). Once 64 reads or 64 writes have hung for 30 s,
further ones of that kind fail at once (`vfs.Guard`), until the disk answers.

**Cost.** A lock and a reading of the clock for each call to the disk; not measured.

**What is left.** The dictionaries, the writer's memory of values and the shipper's caches have fixed bounds, which do not shrink with `memory_bytes` ([memory-budget](../memory-budget.md)).
An edge of 256 MiB that took 96 MB of long values held 309 MiB once all was counted. Smaller bounds would make a small edge keep fewer values, and a shard also holds the other writers' dictionaries, whose size it does not choose. That was not tried.

**Tests.** Expected to fail: `TestASmallEdgeKeepsItsDictionariesWithinItsMemory` in `test`. For the rest: `TestCopiesThatWereCountedCountNoMoreInANewEpoch` in `test/sim`,
`TestCallsToAHungDiskDoNotPileUp` in `internal/base/vfs`, and the case `disks/failed_sync_leaks_segments`. The threads were not counted on a real hung disk.
