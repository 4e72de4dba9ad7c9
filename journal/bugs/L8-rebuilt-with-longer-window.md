# L8: a region that is rebuilt with a longer window loses its first one

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** The center stores that model, and does not count it.

**Cause.** The first long window starts before the last short one ends, so its model is a second one. The center counted no second model whose length differed from the first's, or whose window had no record.

**Fix.** A second model counts whenever it replays nothing, whatever its length.

**Cost.** The sums of a long window cannot be divided, so its spans count in the short window at its start. The windows that it covers say so.

**Tests.** `TestARegionThatIsRebuiltWithLongerWindowsKeepsItsFirst` in `center/ledger`, and `rebuilt_with_longer_window` in `test/cases`.
