# L33: after a loss of etcd's data, nodes that start late cost late and early spans

**Status:** fixed. Release c298602d has it.

**Found by** an independent test of the fixes to commits, run by a model.

**How it showed.** A region of six edges lost its etcd data, and three of them started 15 s after the others. No file was lost. Yet the late spans of the last few seconds never counted, and early spans that the center had confirmed vanished. The windows were marked.

**Cause.** The leader waited 10 s for nodes that the group had forgotten. It then committed the recovered segments without the last commits' files, so the center had to treat that model as a replay.

**Fix.** Each edge remembers on its disk how many members its region has. A recovered segment stays unread until all but one of so many answer, since every file then has a copy at hand. New data is committed meanwhile.
No timer ends the wait, but `declare-lost` does. Nameless files are kept for as long.

**Cost.** If two or more edges are gone for good after a loss of etcd's data, the spans of the last minute or two show only once they are replaced or declared lost. Windows say meanwhile that data is away.
Edges that return after `declare-lost` can still cost spans, which is [L30](L30-partly-replayed-model.md).

**Tests.** `TestSegmentsCountWholeThoughTheirFingerprintsReturnLater`, `TestRecoveredSegmentsAwaitEdgesThatEtcdHasForgotten` and `TestRecoveredSegmentsCountOnceAbsentEdgesAreDeclaredLost` in `test/sim`.
