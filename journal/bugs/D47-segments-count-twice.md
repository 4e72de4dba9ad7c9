# D47: segments count twice toward a full disk

**Status:** fixed.

**Found by** the project's own [drills](../drills.md), run by a model.

**How it showed.** Edges whose disks were larger than the documented sizing refused requests with `this node's disk is full` while a quarter of each disk was free. A commit that came 28 s after its seal was enough.

**Cause.** The fix of [D4](D4-fingerprints-fill-the-disk.md) keeps room for what the commits will store, and takes that to be as much as the segments. It is so for the smallest spans, and for records that are set aside.
A reference span takes 87 bytes in a segment, and about 19 afterwards.

**What we tried first.** Each cut said how many spans came with it, and a node kept its share of 27 bytes for each one that was not committed. That ended the refusals, but could stop a region:
late spans whose fingerprints are away are stored whole, and the disks then had no room for the commit.

Keeping the old room while two nodes were away mended that only if they had left first. When three of six left just after a flood of late spans, 4 of 6 simulated runs committed nothing until they were back, against none of 6 without the change.
That would have widened [D53](D53-no-room-for-records-set-aside.md), and a region that stops is worse than one that refuses early.

**Fix.** The first form again, now that D53 is fixed: a commit that lacks room for such records leaves them in their segments.
A cut that does not say how many spans it holds, or that has data from before its time, counts with all its bytes, as before. So the room that is kept is never more than the segments.
A node also reserves 50 bytes a span for its scratch files, less what memory holds of them.

**Cost.** A number in each cut. The count misses the last second of a node that dies, which the fixed reserve covers.

**Tests.** In `test/sim`, `TestSegmentsMayTakeOverHalfOfTheFreeSpace` failed before. `TestRoomIsKeptForRecordsThatAreSetAside` and `TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards`, which undid the first try, pass unchanged.
