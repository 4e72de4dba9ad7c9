# Q1181: Search did not say that the rings no longer reached the time

**Status:** fixed.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** A search for an order that the rings had overwritten, in its own time, said "No span matches" and "Finished".

**Cause.** The API has a note for this. The page dropped every note that begins with a region's name, as it words those itself from the region's entry, but it had no words for this one.

**Fix.** The page warns if the range begins before a region's rings do. A search of any time always does, so that warns only if it finds nothing.

**Tests.** `TestAFailedOrderIsFoundInABrowser` in `test` failed before.
