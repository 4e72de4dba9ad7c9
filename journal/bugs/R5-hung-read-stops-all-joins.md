# R5: one hung read at the center stops all joins

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 0 of 100 calls between two other regions were joined after 182 s. That was marked.

**Likely cause.** One lock serves all regions' lookups, and is held over a read of the store.

**Tests.** `suspected/hung_read_stops_all_joins` in `test/cases`.
