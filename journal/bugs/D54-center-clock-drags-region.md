# D54: a step of the center's clock moved a region whose own clocks had jumped

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It came with the fix of [D50](D50-slewed-clocks.md).

**How it showed.** The edges' clocks were an hour ahead, which the center had denied. The center's was then 100 s ahead for 90 s. The region stayed 45 s ahead for good, and applied windows before they were over, with no mark.

**Cause.** Any lead of the center's clock passed for a slew of the voters'.

**Fix.** A slew is slow. A lead that grows by over 2 s and a quarter of the time that passes is a step, which the cuts record and leave out (`centerClock` in `leader/skew.go`).

**Considered.** To follow the center both ways would end the error with the center's, but not prevent it. The monotonic clock is no help, as it is slewed too.

**Cost.** Cuts have one more field while there is a skew. A center's clock that drifts ahead, or steps during a long cut of the link, still looks like a slew, as no clock is then left that is right.

**Tests.** `TestAStepOfTheCentersClockDoesNotMoveARegionWhoseClocksHaveJumped` in `test/sim`, which failed before.
