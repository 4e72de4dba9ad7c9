# Q77: a profile could not be compared with the version before a deploy

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** In a range after a deploy, "against 1.0" said that the baseline had no profiles of 1.0, though all of them were. With two versions chosen, "An hour earlier" changed the header and not the columns.

**Cause.** Choosing a version sets the change's baseline aside, since a version may run on both sides of a change. The old version was then sought only in the page's range. The center also fell back to that range whenever a baseline had too few windows.

**Fix.** The other version is sought from the start of the change's baseline to the range's end, and the page says since when. The center uses the page's own range only if no baseline was given.

**Tests.** `TestAVersionIsComparedWithOneThatRanBeforeTheRange` in `test` failed before.
