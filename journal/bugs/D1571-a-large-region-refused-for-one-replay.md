# D1571: a large region pushed back for one edge's replay

**Status:** fixed.

**Found by** [the ninth run on separate machines](../where-the-time-goes.md#the-ninth-run-at-4eb344d4).

**How it showed.** While 83 edges restarted in turn, the region pushed back for seven minutes, though most edges were half idle.

**Cause.** Some edge was always replaying, and the region took what the slowest edge could. A new shard first reads every writer's dictionary, so its measured cost was several times what it would be a minute later.

**Fix.** An edge reports whether its replay gains, which is 15 s of lag a minute after an allowance of 20 s. A region of ten or more leaves up to a quarter of its edges out of its pace while they do.

**Tests.** `TestAReplayThatGainsLimitsNothingInALargeRegion` in `internal/edge/pace`, which refused for 21 s without the fix.
