# I3: a page is complete though a callee's region is cut off

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With r2 cut off, the page of a caller with `region=r1` lacks or miscounts the callee, and has no warning.

**Cause.** The page's coverage is that of the chosen regions' windows (`ui/src/parts/coverage.tsx`), not that of the edges.

**Tests.** Expected to fail: `TestAPageWarnsOfCallsIntoACutRegion` in `test`.
