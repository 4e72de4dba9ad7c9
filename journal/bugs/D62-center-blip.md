# D62: a blip of the center's clock moved a region whose own clocks had jumped

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It is what the fix of [D54](D54-center-clock-drags-region.md) missed.

**How it showed.** The voters' clocks were 30 minutes ahead, which the center denied. The center's was then 20 minutes ahead for 3 s. The region leapt 20 minutes ahead for good, marked 242 windows as down, and refused 146 requests.

**Cause.** One reading of the center's clock that was nearer to the voters' than to the region's time passed for its agreement.

**Fix.** A step of the center's clock counts only if it takes that clock near the voters' ([D64](D64-center-near-the-voters.md)), and lasts as long as a jump of theirs must: 10 to 90 s, by its size.
Voters that come to the center, by a step or a slew, are followed as before (`skew` in `leader/skew.go`).

**Cost.** Cuts have one more field while the center agrees. If a region and the center were both behind, the region follows 10 to 90 s after the center is put right, and not at once.

**What is left** (by reading). The center's first answer after a restart is believed at once, as nothing else says how long the region was down. If its clock has stepped ahead just then, that passes for an outage, up to the length of the skew.

**Tests.** `TestABlipOfTheCentersClockDoesNotMoveARegionWhoseClocksHaveJumped` in `test/sim`, which failed before.
