# Q2: an incident that spreads gets one start, and a figure of neither region

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** Two regions that failed 50% read 25%. If the second was the worse, the first was in no change.

**Cause.** Changes were matched and merged by time alone, whatever their regions. Figures were narrowed only to at most half of the regions.

**Fix.** Regions share a change only if they may have begun and ended together. A change is matched only in its own regions, and always has their figures. The overview lists a service again for another region that is in trouble.

**Cost.** A service can take several of the overview's 100 rows.

**Tests.** `TestChangesAreTheTruthOfTheirRegionsAndTime` in `internal/center/webui`, and `TestAnOldIncidentKeepsEachRegionsStart`. `TestPagesListEachRegionOfAnIncidentThatSpreads` in `test` uses a browser. The first to show it was `pages/spreading_merges_regions` in `test/cases`.
