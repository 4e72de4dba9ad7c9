# A25: a segment that was declared lost was not read when its node returned

**Status:** fixed.

**Found by** the fix of [A7](A7-intact-segments-unread.md). A model that wrote none of that fix judged that it can be fixed.

**How it showed.** An operator gave up five of eight edges, and they later returned with their disks. They deleted their copies, as of segments that had been dropped. The windows stayed short, and marked.

**Cause.** Dropping a lost segment deleted its record, just as dropping a committed one does. So the region forgot that it had not read all of it.

**Fix.** The record of a lost segment stays, with the offset up to which it was committed. A longer copy is registered again, and cut from that offset. The last 1,024 such records are kept.

**A wrong guess.** The first version read the whole copy again and left duplicates to the fingerprints, as A7 does. But the fingerprints had gone with the same nodes, which returned one at a time. Windows that had been right were then too high.
The offset makes fingerprints unnecessary for what was committed, so the copy's age does not matter either.

The windows keep their mark, which says that data *may* have been lost: the region cannot prove that the copy that came back is the longest.

**Tests.** `TestSegmentsThatWereDeclaredLostCountWhenTheirNodesReturn` in `test/sim` failed before on both seeds. It allows a window that is marked for possible duplicates to be a twentieth too high, for [C10](C10-resend-after-lost-fingerprints.md)'s reason. One is, by 1 span of 124.
`restore/returned_after_declare_lost` in `test/cases` shows it on real processes. `TestNoNodeWaitsForALostSegmentThatIsDropped` checks that a record which stays keeps no new edge from being ready.
