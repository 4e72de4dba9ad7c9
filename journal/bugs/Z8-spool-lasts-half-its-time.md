# Z8: the spool lasts about half of its stated time

**Status:** fixed. It was also reported as V23 and M5.

**Found by** a model's reading of the code and the documents.

**How it shows.** By arithmetic, the reference load fills it in 8 to 16 minutes, and not 20 to 40.

**Cause.** Keys filled their own room and then the spool's, and all of them counted towards push-back.

**Fix.** That of [Z7](Z7-cut-region-stops-healthy-one.md). The shipper thins reserves with or without a center. What is left of the reference load's keys is 17 MB a minute, so the models fill their room first.

**Cost.** Before, the region refused spans so as to keep every key. Now it takes the spans, and may leave the calls that Z7 names unjoined and marked.

**Tests.** `TestSpareKeysDoNotShortenTheSpool` in `test/sim`, which pushed back after 13 minutes without thinning.
On real processes, at a twentieth of the reference load and of six 8 GiB disks, c298602d refused data after 16 minutes of a cut. The fix refused nothing in 21, and had used 53% of its spool.
With half of that disk, c298602d refused data after 9 minutes even with no cut, and the fix after 7 with one. Both had used up the node's whole budget.
