# A26: a region that was lost before its first delivery left no mark

**Status:** fixed.

**Found by** `TestRegionRebuiltFromNothing`, on a machine so busy that its region had delivered nothing when it was wiped.

**How it showed.** The region had acknowledged spans for 28 s. After its rebuild the center listed no window for that time, and answers about it claimed to be complete.

**Cause.** History began with the first window of the first chain that was delivered. The center had heard the earlier region's heartbeats, but each replaced the last.

**Fix.** A heartbeat names the region's open window, and the center keeps the first that it hears. If the first delivered chain begins later, the windows between are lost, as at any rebuild.
The time of the first heartbeat would not do: a region sends heartbeats before it has a window, and the two clocks may differ.

**What is left.** A region that never reached the center leaves nothing by which its loss could be known. A rebuild within the region's very first window was [L37](L37-rebuild-in-the-first-window.md).

**Tests.** `TestARegionThatIsLostBeforeItsFirstDeliveryShowsTheLoss` in `test/sim`, which failed before.
