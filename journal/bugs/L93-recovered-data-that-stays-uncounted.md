# L93: some data stays uncounted after a loss of etcd's data

**Status:** fixed. It is what the fix of A7+ left. The small models of 732badbd, which were reported with it, are [L100](L100-small-models-of-732badbd.md).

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

**The second part.** An old segment that no receipt knew, and that was older than the fingerprints, went to `segments.kept`. Only the center could tell whether it was counted, and the region did not ask.
To read it regardless would have counted twice the stale copies of any node that returns late. Receipts could have gone on listing the writers from before each loss, but nothing tells when a writer has no copies left, so they would grow for good.

Now [the center keeps each model's coverage](../counted-bytes.md), and the region asks for it. A copy of any age is read, unless it is from before the oldest coverage that the center still has.

**Tests.** `TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames` and `TestTheFramesAfterDamageToEveryCopyCount` in `test/sim`, `holes_test.go` in `internal/edge/segment`, and `gaps_test.go` in `internal/span/record`.
`TestAnOldSegmentThatNoRecordSpeaksForCounts` in `test/sim` has the second part.
