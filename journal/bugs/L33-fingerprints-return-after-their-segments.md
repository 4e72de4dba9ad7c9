# L33: after a loss of etcd's data, nodes that start late cost late and early spans

**Status:** open. Release c298602d has it.

**Found by** an independent test of the fixes to commits, run by a model.

**How it shows.** A region of six edges loses its etcd data, and three of them start 15 s after the others. No file is lost. Yet the late spans of the last few seconds never count, and early spans that the center had confirmed vanish.
A spooled model that only the late nodes hold may not count at all. The windows are marked. If all edges start together, every span counts.

**Cause.** The leader waits 10 s for nodes that the group has forgotten. It then commits the recovered segments without the missing fingerprints, so the center must treat that model as a replay, as in [L30](L30-partly-replayed-model.md).

**What to try.** Leave the recovered segments unread for as long as the leader expects more fingerprints ([L32](L32-late-nodes-segments-unread.md)), and commit only new data meanwhile. This has not been tried.

**Tests.** `TestSegmentsCountWholeThoughTheirFingerprintsReturnLater` in `test/sim`.
