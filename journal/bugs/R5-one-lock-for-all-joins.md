# R5: one node and one lock held up all regions' joins

**Status:** fixed.

**Found by** reading the center's code, and by timing the joins of 12 full regions: they took 45 s of each minute on the one node that did them all.

**How it showed.** A center node read each list of keys that a region fetches under one lock. A read that waited for a slow disk or an absent node stopped every region's lookups there.
One node also held the only role for joins, roll-ups and expiry. Its next round of joins waited for the slowest region's, and more nodes carried no more regions.

**Fix.** Each list is read once for all who want it, and waits for no other. Each region has its own role, which the node that applies the region takes; see [the owner of a region](../region-owners.md).

**Tests.** `TestAReadThatHangsHoldsUpNoOtherRegionsLookups` and `TestEachRegionIsOwnedByTheNodeThatAppliesIt` in `internal/center/ledger`.
