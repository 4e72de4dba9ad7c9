# D61: after a restart, a late voter made a region follow a denied jump

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It is what the fixes of [D18](D18-clock-step.md) and [D49](D49-one-clock-put-right.md) missed.

**How it showed.** Two of three voters' clocks were 20 minutes ahead, which the center denied. All edges were killed, and one of the two started 20 s after the others.
The region then leapt 20 minutes ahead, marked 244 windows as down, and applied later ones before they began, empty and unmarked.

**Cause.** After a restart, a voter that did not answer was taken to read the earliest time. So the median seemed to have gone back, and the skew was forgotten.

**Fix.** The rule behind this, [D62](D62-center-blip.md) and [G43](G43-outage-as-slew.md) is that to lower a skew takes the region's time ahead, which cannot be undone, so it needs evidence. Silence is none.
While there is a skew, a voter that does not answer is taken to have kept it (`expected` in `leader/skew.go`).

**Cost.** None known.

**What is left** (by reading). Clocks that jump further while the region is off are followed, as no voter saw that jump (D18).

**Tests.** `TestAVoterThatStartsLateDoesNotMakeARegionFollowADeniedJump` in `test/sim`, which failed before.
