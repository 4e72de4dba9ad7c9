# D19: some things only grow

It was also reported as V29.

**Status:** partly fixed. Some tables are still outside the memory budget.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([memory-budget](../memory-budget.md)).

**How it shows.** After 8 s of failed syncs, every segment of that time was kept for good, though all were counted. A hung disk costs about two threads a second.

**Cause.** Any segment of an earlier epoch was kept. Calls to a hung disk were given up, but never ended.

**Fix.** A keeper deletes the copies of segments that it has seen listed, and reads the others again before it does (see A7). Once 64 reads or 64 writes have hung for 30 s,
further ones of that kind fail at once (`vfs.Guard`), until the disk answers.

**Cost.** A lock and a reading of the clock for each call to the disk; not measured.

**What is left.** The dictionaries and the writer's memory of values have fixed bounds, which do not shrink with `memory_bytes` ([memory-budget](../memory-budget.md)).
An edge of 256 MiB that took 96 MB of long values held 309 MiB once all was counted.
An independent test of the edge, run by a model, saw such an edge use 409 to 503 MiB under the workload `cardinality` at commit 9102f12e, and 428 at 0f6d7e75.

**Tried, and undone.** Two thirds of that is the values, once in the writer's dictionary and once in the shard's. We gave values' codes 3/64 of `memory_bytes`, which is the present 96 MiB at 2 GiB, and wrote the rest inline.
On a real edge of 256 MiB, in one run each, the live heap fell from 260 MiB to 142. With 24 MB of values that came 16 times each, segments grew from 129 MiB to 243, though services were no longer flagged with `attribute counts`.

But a value without a code counts as new in each period, and so closes its key. In a test of the encoder, eight services filled the 12 MiB, and another, whose tenants grew by 300 a period to 1,500, then had 95% of its uses opaque, up from 10%.
That trades memory for other services' values. Nor is it a bound: a shard holds every writer's dictionary, and equal entries of past generations up to 96 MiB. A fix needs a shard that can forget entries and ask for them again.

**Tests.** Expected to fail: `TestASmallEdgeKeepsItsDictionariesWithinItsMemory` in `test`. For the rest: `TestCopiesThatWereCountedCountNoMoreInANewEpoch` in `test/sim`,
`TestCallsToAHungDiskDoNotPileUp` in `internal/base/vfs`, and the case `disks/failed_sync_leaks_segments`. The threads were not counted on a real hung disk.
