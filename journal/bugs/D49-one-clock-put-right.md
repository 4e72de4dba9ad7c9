# D49: putting one clock right made a region follow the others' jump

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It is what the fix of [D18](D18-clock-step.md) missed.

**How it showed.** Three voters' clocks were 1,200, 1,205 and 1,210 s ahead, which the center denied. One was put right, and the region leapt 20 minutes ahead. It marked 121 windows as down, and refused 441 requests.

**Cause.** Any step back of over 2 s passed for the clocks' return, and the whole known skew was forgotten. Here the median had only moved by 5 s.

**Fix.** A step back lowers the skew by as much (`skew` in `leader/step.go`). A sleep never takes a clock back, so that needs no word from the center.

**Cost.** None.

**Tests.** `TestPuttingOneClockRightDoesNotMakeARegionFollowTheOthers` in `test/sim`, which failed before.
