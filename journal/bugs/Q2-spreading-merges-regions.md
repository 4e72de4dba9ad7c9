# Q2: an incident that spreads gets one start, and a figure of neither region

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** Two regions that failed 50% read 25%. If the second was the worse, the first was in no change.

**Likely cause.** One region's change is matched with the other's, and its figure then takes in a healthy region.

**Tests.** `pages/spreading_merges_regions` in `test/cases`.
