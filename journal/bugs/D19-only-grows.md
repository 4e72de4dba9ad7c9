# D19: some things only grow

It was also reported as V29.

**Status:** partly fixed. Some tables are still outside the memory budget.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([memory-budget](../memory-budget.md)).

**How it shows.** After 8 s of failed syncs, every segment of that time was kept for good, though all were counted. A hung disk costs about two threads a second.

**Cause.** Any segment of an earlier epoch was kept. Calls to a hung disk were given up, but never ended.

**Fix.** A keeper deletes the copies of segments that it has seen listed, and reads the others again before it does (see A7). Once 64 reads or 64 writes have hung for 30 s,
further ones of that kind fail at once (`vfs.Guard`), until the disk answers.

**Cost.** A lock and a reading of the clock for each call to the disk; not measured.

**The dictionaries.** They and the writer's memory of values had fixed bounds, which did not shrink with `memory_bytes` ([memory-budget](../memory-budget.md)).
An edge of 256 MiB that took 96 MB of long values held 309 MiB once all was counted.

**Tried, and undone.** Two thirds of that is the values, once in the writer's dictionary and once in the shard's. We gave values' codes 3/64 of `memory_bytes`, which is the present 96 MiB at 2 GiB, and wrote the rest inline.
On a real edge of 256 MiB, in one run each, the live heap fell from 260 MiB to 142. With 24 MB of values that came 16 times each, segments grew from 129 MiB to 243, though services were no longer flagged with `attribute counts`.

But a value without a code counts as new in each period, and so closes its key. In a test of the encoder, eight services filled the 12 MiB, and another, whose tenants grew by 300 a period to 1,500, then had 95% of its uses opaque, up from 10%.
That trades memory for other services' values. Nor is it a bound: a shard holds every writer's dictionary, and equal entries of past generations up to 96 MiB.

**Their fix.** The same scaling, with two rules that answer those objections (`span/record/memory.go`).

- A value of over 256 bytes gets no code from the last quarter of a dictionary. So the tenants keep their codes beside any number of long statements.
- Every node's shard reads all writers, so each node can measure what all dictionaries together take. Once that is twice one writer's room, its writer gives codes only to entries that its readers have already. It starts a new dictionary after five minutes, which frees the old one.

A node of 2 GiB or more keeps the old sizes. The cost on a smaller one is that long values without a code close their key sooner, which is flagged. The second rule acts only once a shard has read the entries, so writers can overshoot it by what is unread.
The edge above now holds 163 to 191 MiB, in five runs.

**What is left.** The same scaling does not keep that edge within 256 MiB under the workload `cardinality`. At 10,000 spans/s it had up to 478 MiB resident, in one run of 200 s, against 409 to 503 before.
No one table is the cause. A heap profile at 120 s had 273 MB in use: 55 in zstd's encoders, about 35 in the dictionaries and the writer's memory of values, 32 in byte buffers, mostly a shard's, 18 in copies such as the last model's names, and nothing else above 11.
The rest of the resident memory is garbage, for which the limit gives way once nearly all is live. A fix needs these tables, and the commit's own, to be charged to the budget, or a higher least `memory_bytes`.

**Tests.** Expected to fail: `TestASmallEdgeStaysWithinItsMemoryAmongManyOperations` in `test`. For the dictionaries: `TestASmallEdgeKeepsItsDictionariesWithinItsMemory` there, which failed before, and the two of `internal/span/record/memory_test.go`.
For the rest: `TestCopiesThatWereCountedCountNoMoreInANewEpoch` in `test/sim`, `TestCallsToAHungDiskDoNotPileUp` in `internal/base/vfs`, and the case `disks/failed_sync_leaks_segments`. The threads were not counted on a real hung disk.
