# D70: a region's newest window expires if it comes before the heartbeat

**Status:** fixed.

**Found by** `TestEarlySpansThatFindNoRoomAreMarked`, which failed once under the race detector.

**How it shows.** A center that is out of room applies a region's first window, and expires it at once. The next model then cannot come as a difference from it.

**Cause.** The center keeps the newest window of a region that it has heard from within an hour, and only a heartbeat counted as hearing from it. A delivery now counts too.

**Tests.** That test now lets retention run between the delivery and the heartbeat, so it fails every time without the fix.
