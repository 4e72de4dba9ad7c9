# D1576: a large region began to replay a stopping edge's shard only once that edge had gone

**Status:** fixed.

**Found by** the ninth and eleventh [runs on separate machines](../where-the-time-goes.md), in which 83 edges restarted in turn.

**How it showed.** An edge took up to 24 s to stop, and a replay then took about 30 s. If the edge went shortly before a seal, the commit waited for all of that replay.

**Cause.** The leader did not know that an edge was stopping. It could also give that edge the largest slot, or another's partitions, just before it went.

**Fix.** An edge reports that it is stopping. If a region has over 48 other edges for partitions, and one for each shard, it gets no slots and no partitions. Its shard goes to another edge at once, unless the next seal is under 12 s away or has passed.
It then stays for the seal, and leaves a checkpoint as before.

**Cost.** The longest stop takes 25 s, where it took 24.

**Tests.** `TestALargeRegionHandsOverAStoppingNodesShardUnlessTheSealIsNear` in `internal/edge/leader`, and `TestAStoppingOwnerGetsNoSlots` in `internal/edge/merge`.
