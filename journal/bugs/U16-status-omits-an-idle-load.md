# U16: `status` has no line for the load of an idle region

**Status:** fixed.

**Found by** `TestTheGuideOnTheDemo`, which in one of four runs waited in vain for the line that the guide shows.

**Cause.** The leader kept a node's load only if it was above the highest so far, which began at 0%. On a large machine the demo's load can round to that, so no node was named, and `status` left the line out.

**Fix.** The first node's load counts, whatever it is.

**Tests.** `TestAnIdleRegionStillHasALoad` in `internal/edge/leader`.
