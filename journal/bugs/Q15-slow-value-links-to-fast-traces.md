# Q15: a slow value's link opens fast traces

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** All 20 regenerated traces took 8 to 12 ms, where the slow ones took 100.

**Cause.** The link had neither a least duration nor the compared range.

**Fix.** It has the compared range, and half of the value's p99 as the least duration.

**Tests.** `TestPagesSayWhatTheirFiguresAreOf` in `test`, in a browser.
