# Z7: one region's long cut makes a healthy region refuse data

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** The healthy region refused its senders after 1,244 s.

**Likely cause.** It must keep its keys for the absent region or pass them to the center, and they are more than its link carries.

**Tests.** `ledger/cut_region_stops_healthy_one` in `test/cases`.
