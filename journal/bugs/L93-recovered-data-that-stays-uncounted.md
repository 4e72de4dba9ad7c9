# L93: some data stays uncounted after a loss of etcd's data

**Status:** partly fixed. A segment that neither a receipt nor fingerprints speak for is still not counted. It is what the fix of A7+ left. The small models of 732badbd, which were reported with it, are [L100](L100-small-models-of-732badbd.md).

**Found by** an independent test of the fixes to recoveries, run by a model.

**How it showed.** A recovered segment was kept and not counted if every copy of its first frame was damaged. Its windows were marked.

**Cause.** A copy was dated by its first frame. And it counted only up to its first damaged frame, so damage to every copy cost the rest of a segment even with etcd's data whole. In a region of one node, one flipped bit did.

**Fix.** A copy is dated by its first sound frame if no copy has a sound first one. A holder puts a hole in the place of the damaged frame, so the segment has its whole length again, and is Lost.
Shards read such a segment with a decoder that checks each run's entries, and leaves out those that nothing defines. The holder first sends the definitions in the writer's other segments, which are kept until then.
No hole is made while a node that may have a sound copy is away.
On real processes we overwrote the first 4,000 bytes of every copy of one segment. That had lost 4,500 spans. It now lost 100 with three edges, 80 with etcd's data gone too, and 80 with one edge, in one run each.

**What went wrong first.** With the segment's own definitions alone, the loss of its first frame left 0 of 468 spans readable, since that frame defines the keys. The shard's own dictionary was no help, as a failed read drops it.
And the writer's other segments were deleted before the damaged one was cut again, which lost 29 more spans of 200.

**Cost.** A new kind of frame. A holder reads up to 128 MiB more for each request for such a segment's data.

**What is left.** Only the center could tell whether an old segment that no receipt knows was counted, and the region does not ask it. To read it regardless would count twice the stale copies of any node that returns late, as the region has by then told the center that it remembers those models.
The test has two losses of etcd's data while all its holders are away. Receipts could go on listing the writers from before each loss, but nothing tells when a writer has no copies left, so they would grow for good. [L30](L30-partly-replayed-model.md#what-a-whole-fix-needs) needs the same answer from the center.
[A design that gives it](../counted-bytes.md) is checked in Spin, where today's rules show this bug. It is not built.

**Tests.** `TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames` and `TestTheFramesAfterDamageToEveryCopyCount` in `test/sim`, `holes_test.go` in `internal/edge/segment`, and `gaps_test.go` in `internal/span/record`.
Expected to fail: `TestAnOldSegmentThatNoRecordSpeaksForCounts` in `test/sim`.
