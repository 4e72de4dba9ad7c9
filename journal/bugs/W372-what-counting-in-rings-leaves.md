# W372: two small errors in metrics that the rings count

**Status:** open.

**Found by** the models that wrote and tested [counting in the rings](../counting-in-rings.md). The first was found by reading.

**How it shows.** An estimate from a small sample can be too high if spans were sent again in batches that were composed differently, since the sample takes each batch by itself.
And for a range that begins before a region's first window, the sums divide a rate by the time since that window, and the rings by the whole range.

**What was tried.** Nothing yet.

**Tests.** None yet that is expected to fail.
