# Q3: a change names a region that its figures leave out

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** After an outage in r2, a card read 25% "in r1, r2" for 50%. A callee with 1,040 delivered calls read "not delivered".

**Cause.** `restate` ignored which regions `pair` had left out. A call with a lagging end lost its rate, which the page read as not delivered.

**Fix.** A card says "without r2", as the tables do, and r2 is unknown. Calls that were delivered keep their rate, marked as a lower bound.

**Tests.** `TestChangesAreTheTruthOfTheirRegionsAndTime` in `internal/center/webui`, with the service `with-an-outage`. The first to show it was `pages/outage_leaves_region_out` in `test/cases`.
