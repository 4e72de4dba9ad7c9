# G32: an outage was unmarked if jumped clocks were put right in it

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It came with the fix of [D49](D49-one-clock-put-right.md), and in part with that of [D18](D18-clock-step.md).

**How it showed.** All edges' clocks were an hour ahead, which the center denied. The edges were off for 60 s, and came back with right clocks while the link was cut. The outage's windows had no spans and no mark.

**Cause.** After a restart no monotonic clock says how long the region was off. The outage passed for what was left of the skew, so the region's time went on where it had stopped.

**Fix.** The true time is then anywhere between the region's and the clocks'. So a cut gives no evidence of being up before what the clocks said at the restart, until the center answers (`leader/skew.go`).
The same holds when over half of the skew goes at once, as after a sleep.

**Considered.** To forget the skew at a restart would follow clocks that are still wrong, which cannot be undone. To take the nearer of the two readings fails once the outage is half as long as the skew.

**Cost.** If the clocks are still wrong, windows are marked as down that were not, for the length of the skew or of the link's cut. A cut has one more field.

**What went wrong.** The test passed at first, without the fix: a crash in the simulation heals the machine's links. The older test of a power loss had the same flaw, and now cuts the link afterwards.

**Tests.** `TestAnOutageIsMarkedThoughJumpedClocksWerePutRightInIt` in `test/sim`, which failed before.
