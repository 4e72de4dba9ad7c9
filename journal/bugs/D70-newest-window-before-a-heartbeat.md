# D70: a region's newest window expired if it came before the heartbeat

**Status:** fixed.

**Found by** `TestEarlySpansThatFindNoRoomAreMarked`, which failed once in CI.

**How it showed.** A center that was out of room applied a region's first window, and expired it at once. The next model then could not come as a difference from it.

**Cause.** The center keeps the newest window of a region that it has heard from within an hour, and only a heartbeat counted as hearing from it.

**Fix.** A delivery counts too.

**Tests.** `TestTheNewestWindowStaysBeforeAnyHeartbeat` in `center/ledger`.
