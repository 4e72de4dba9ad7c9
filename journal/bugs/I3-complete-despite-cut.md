# I3: a page is complete though a callee's region is cut off

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With r2 cut off, the page of a caller with `region=r1` lacks or miscounts the callee, and has no warning.

**Cause.** The page's coverage is that of the chosen regions' windows (`ui/src/parts/coverage.tsx`), not that of the edges.

**Fix.** The line of coverage also asks for the service's calls, and shows their marks in place of "complete". It leaves out those of the newest window, which always waits. It costs two more queries of sums for each page.

**Tests.** `TestAPageWarnsOfCallsIntoACutRegion`.
