# L32: the segments of nodes that returned seconds late were never read

**Status:** fixed. Release c298602d has it.

**Found by** an independent test of the fixes to commits, run by a model.

**How it showed.** A region of six edges lost its etcd data, and three of them started 15 s after the others. The newest segments that only those three held went to `segments.kept`, and their spans never counted. The windows were marked.

**Cause.** The leader took over the fingerprints that it found, and at once recorded the others as gone. It reads no segment from before that time, even one that comes together with the missing fingerprints.

**Fix.** For its first five minutes, a leader that misses some fingerprints uses those that it has, but neither gives up on the rest nor tells the center that it remembers their models. It judges the receipts again before each commit.
It does not wait if it has records that were set aside, or recovered segments that the fingerprints at hand cover, since their late spans would then not count.

**Cost.** Each of those commits first asks all nodes for their nameless files.

**What it left.** [A7+](A7+-recovered-segments-unread.md) and [L33](L33-fingerprints-return-after-their-segments.md), which are fixed too.

**Tests.** `TestASegmentCountsThatReturnsWithTheMissingFingerprints` in `test/sim`.
