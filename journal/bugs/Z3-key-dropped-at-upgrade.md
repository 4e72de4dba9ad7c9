# Z3: a key that is first dropped at the upgrade stays in stored data

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** The dropped host stayed in the service graph and in the export.

**Likely cause.** A region's first list is taken to have always held.

**Tests.** `suspected/key_dropped_at_upgrade` in `test/cases`.
