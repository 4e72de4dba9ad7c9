# D102: a recovered segment was closed at the first edge's copy

**Status:** fixed.

**Found by** the logs of a failed run of `TestRegionThatLosesAllItsEtcdDataCountsItsSegments`, in which one segment was recovered twice.

**How it showed.** The edges of a region that had lost its etcd data came back a few seconds apart. The last spans from before the loss were counted several windows late, and meanwhile no mark said that data was away.

**Cause.** The leader registered a segment with the holders that it had heard from, and closed it at once. One edge's copy may lack what the other two acknowledged. A longer copy was read only after the segment had been committed and dropped.

**Fix.** Such a segment stays open until all edges but one have answered, or for 10 s. What is there is read meanwhile, and windows are marked as they are for any segment that may have more.

**What failed.** The first fix changed nothing, since a segment whose listed copies all agree is closed by a shorter path, and a single copy agrees with itself. The first test passed all the same, because it looked only at the end.

**Tests.** `TestEdgesThatReturnInTurnWithoutEtcdDelayNoSpan` in `test/sim` looks every second, and fails without the fix.
