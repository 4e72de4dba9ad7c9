# W372: two small errors in metrics that the rings count

**Status:** partly fixed: the rate is right.

**Found by** the models that wrote and tested [counting in the rings](../counting-in-rings.md). The first was found by reading.

**How it shows.** An estimate from a small sample can be too high if spans were sent again in batches that were composed differently, since the sample takes each batch by itself.
And for a range that begins before a region's first window, the sums divide a rate by the time since that window, and the rings divided it by the whole range.

**Fix.** The step in which the oldest region began now starts there, as in the sums. A query for one value also leaves out the spans that ended earlier, which could make its rate too high.

**What was tried.** A span that the sample has under several requests gets a negative weight, so the estimate is right on average. That fails where the sample is too small to have any such span:
6,000 spans that were all sent again one by one gave 12,400 from a sample of 0.5%, with a lower bound of 8,608.

No estimate from such a sample can do better. It is the same as a sample of twice as many spans that were each sent once. Only a sample by span or by time keeps the copies together, and [the journal](../counting-in-rings.md#sampling) says why neither fits.

**Tests.** `TestARateFromTheRingsBeginsWithTheRegionAsOneFromTheSumsDoes` in `internal/span/exact`. Expected to fail, there: `TestAnEstimateIsWithinItsBoundsThoughAllSpansCameAgainInOtherRequests`.
