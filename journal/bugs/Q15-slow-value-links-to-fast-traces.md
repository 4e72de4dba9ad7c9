# Q15: a slow value's link opens fast traces

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** All 20 regenerated traces took 8 to 12 ms, where the slow ones took 100.

**Likely cause.** The link has no least duration, and keeps the page's range.

**Tests.** None. The fault is in the page's code alone, and was found by reading it.
