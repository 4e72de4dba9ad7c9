# Z3: a key that is first dropped at the upgrade stays in stored data

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** The dropped host stayed in the service graph and in the export.

**Cause.** The first list that the center heard was taken to have always held.

**Fix.** A model may have a key unless it [lists the keys that it lacks](../lists-of-dropped-keys.md), or the keeper has looked into it.

**Tests.** `TestAKeyThatIsFirstDroppedAtAnUpgradeIsHidden` in `internal/center`, and `suspected/key_dropped_at_upgrade` in `test/cases`. `TestKeysThatARegionAlwaysDroppedCostItsHistoryNothing` now waits for the keeper.
