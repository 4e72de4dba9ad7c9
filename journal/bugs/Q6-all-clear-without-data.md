# Q6: cards give the all-clear for a range with no data

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** They do so for a moment in a region's gap, and for a baseline with no windows.

**Cause.** Unknown regions were worked out for the page's range, and not for the two that were compared. A region was behind only against the selected ones.

**Fix.** A comparison names the regions that it lacks, and the cards read that. A region is behind against all regions.

**Tests.** `TestAComparisonNamesTheRegionsThatItLacks` in `internal/center/webui`, and `TestPagesListEachRegionOfAnIncidentThatSpreads` in `test`. The first to show it was `pages/all_clear_without_data` in `test/cases`.
