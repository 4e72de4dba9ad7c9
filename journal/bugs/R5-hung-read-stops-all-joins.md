# R5: one hung read at the center stops all joins

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 0 of 100 calls between two other regions were joined after 182 s. That was marked.

**Likely cause.** One lock serves all regions' lookups, and is held over a read of the store.

**What was not enough.** With the read moved out of that lock, no lookup waited, and still 0 of 100 calls were joined. `Ledger.join` also waits for every region's step before it begins any region's next,
and a step's reads have no limit. Both must change.

**Tests.** `suspected/hung_read_stops_all_joins` in `test/cases`.
