# D47: segments counted twice toward a full disk

**Status:** fixed. It was also reported as V22.

**Found by** the project's own [drills](../drills.md), run by a model.

**How it showed.** Edges whose disks were larger than the documented sizing refused requests with `this node's disk is full` while a quarter of each disk was free. A commit that came 28 s after its seal was enough.

**Cause.** The fix of [D4](D4-fingerprints-fill-the-disk.md) keeps room for what the commits will store, and took that to be as much as the segments. It is so for the smallest spans, and for records that are set aside.
A reference span takes 87 bytes in a segment, and about 19 afterwards.

**Fix.** Each cut says how many spans came with it. A node keeps room for 48 bytes of each, and for the open windows' models, but never more than its segments take.
A cut that does not say, or that has data from before its time, counts with all its bytes.

A first try was undone: late spans whose fingerprints are away are stored whole, and the disks then had no room for the commit. Since the fix of [D53](D53-no-room-for-records-set-aside.md), such a commit leaves them in their segments.

**Cost.** A number in each cut. The count misses the last second of a node that dies, which the fixed reserve covers. Nothing changes for spans that take under 48 bytes of a segment.

**Tests.** `TestSegmentsMayTakeOverHalfOfTheFreeSpace` in `test/sim`. `TestRoomIsKeptForRecordsThatAreSetAside` and `TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards`, which undid the first try, pass unchanged.
