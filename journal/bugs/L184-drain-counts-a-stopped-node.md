# L184: a drain can count a copy on a node that has just stopped

**Status:** open.

**Found by** one full run in four. The cause is unknown, and no fix was tried. The stopped node may still have answered.

**Tests.** `TestADrainCountsNoCopyOnANodeThatHasJustStopped` in `internal/node` may fail.
