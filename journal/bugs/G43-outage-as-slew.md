# G43: an outage was unmarked if jumped clocks came part of the way back in it

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It is what the fix of G32 missed.

**How it showed.** All voters' clocks were 1,200 s ahead, which the center denied. The edges were off for 30 s, and came back 400 s ahead. The outage's windows had no mark.
And while the link stayed cut after an outage as in G32, a second outage marked earlier windows, and not its own.

**Cause.** The center measured an outage only if it was heard before the first cut. A later answer ended the doubt, and the outage passed for a slew.
Until that answer the region's time can be behind by up to the skew, so a second outage was dated too early.

**Fix.** The center's first answer measures the outage, whenever it comes. Until then each further outage withholds the evidence of being up for the length of the skew, as the first does (`leader/skew.go`).

**Cost.** That of G32, for each outage before the center answers: if the clocks are still wrong, windows are marked as down that were not.

**What went wrong.** A simulated test of the second outage, which froze all edges for 40 s, passed without the fix. A test of the leader's steps took its place.

**Tests.** `TestAnOutageIsMarkedThoughJumpedClocksCamePartOfTheWayBackInIt` in `test/sim`, and `TestASecondOutageIsMarkedWhileTheFirstIsInDoubt` in `internal/edge/leader`. Both failed before.
