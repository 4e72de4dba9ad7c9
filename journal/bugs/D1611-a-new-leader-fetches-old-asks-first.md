# D1611: after a region's leader dies, calls from that region wait until the new one has fetched all old asks

**Status:** fixed.

**Found by** a model that ran the fleet at full size, on 76870aa8.

**How it showed.** With twelve regions, a leader and a center node died in the fifth window. Counts stayed under 137 s old, but some of that window's calls were joined only at 211 s.

**Cause.** A new span index is searched for every ask of the last 15 minutes, and the asks are kept only in the shipper's memory. The new leader took 39 s to fetch 60 of them, and answered nothing meanwhile.
After 15 minutes of such load there are about 190, which by arithmetic take two minutes. The link's pacer also counts both directions together, so fetching nearly stops while a model crosses.

**Fix.** A shipper that cannot fetch the old asks in 2 s first answers those of the newest windows, which have nearly all parents, in a reply that moves no cursor. It then fetches the old ones for 10 s at a time, and answers each newer window in between.
The windows stay marked until the whole reply has come. It costs a second search and reply for those windows.

At first each such reply repeated the earlier ones. They grew from 3 to 12 MB and left little of the link for old asks, so the whole reply came after almost five minutes. Each now has only the windows that are new.

**Not chosen.** Storing the asks in the region would need 20 MB a minute on three disks, and a rule for deleting them. Asking only for the parents that are still missing would stop a likelier parent from replacing an earlier one.

**Tests.** `TestANewShipperAnswersRecentAsksBeforeItHasTheOldOnes` in `internal/center/query`. Without the fix, the newest window's anchors come after all 24 parts of old asks.
