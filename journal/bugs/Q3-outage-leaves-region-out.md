# Q3: a change names a region that its figures leave out

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** After an outage in r2, a card read 25% "in r1, r2" for 50%. A callee with 1,040 delivered calls read "not delivered".

**Likely cause.** The comparison leaves out a region with a gap, and the card ignores that.

**Tests.** `pages/outage_leaves_region_out` in `test/cases`.
