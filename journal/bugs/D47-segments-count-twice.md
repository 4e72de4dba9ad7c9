# D47: segments count twice toward a full disk

It was also reported as V22.

**Status:** open. A fix was tried and undone.

**Found by** the project's own [drills](../drills.md), run by a model.

**How it showed.** Edges whose disks were larger than the documented sizing refused requests with `this node's disk is full` while a quarter of each disk was free. A commit that came 28 s after its seal was enough.

**Cause.** The fix of [D4](D4-fingerprints-fill-disks.md) keeps room for what the commits will store, and takes that to be as much as the segments. It is so for the smallest spans, and for records that are set aside.
A reference span takes 87 bytes in a segment, and about 19 afterwards.

**What we tried.** Each cut said how many spans came with it, and a node kept its share of 27 bytes for each one that was not committed. That ended the refusals, but could stop a region:
late spans whose fingerprints are away are stored whole, and the disks then had no room for the commit.

Keeping the old room while two nodes were away mended that only if they had left first. When three of six left just after a flood of late spans, 4 of 6 simulated runs committed nothing until they were back, against none of 6 without the change.
That would have widened [D53](D53-no-room-for-records-set-aside.md), and a region that stops is worse than one that refuses early. D53 has since been fixed, and the change has not been tried again on top of that.

**Tests.** In `test/sim`, `TestSegmentsMayTakeOverHalfOfTheFreeSpace` is expected to fail. `TestRoomIsKeptForRecordsThatAreSetAside` fails with the first form of that fix.
