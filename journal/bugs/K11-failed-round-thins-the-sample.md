# K11: one failed delivery after a cut halved the sample of real traces

**Status:** fixed.

**Found by** `TestRealTracesThroughFaults`, in a run of all the tests on real processes that was held to four busy cores.

**How it showed.** The center had 74 of a region's sampled traces, where other runs have about 125. Counts were right.

**Cause.** The sample may use 2% of the link. It saves up four rounds of that, or all that a cut's time earned. That larger sum was kept for one round only. If that round failed, as when the shipper moves to another center node, the next had the whole backlog and four rounds' bytes, and thinned the backlog to fit.
In the test the backlog takes 140 kB, and four rounds allow 125. With the rounds logged, 3 of 16 later runs needed a second try, and with the fix none was thinned.

**Fix.** Savings are kept for as long a time as the waiting sample covers.

**Cost.** None. The sample still spends only what its share has earned.

**Tests.** `TestTheSampleOfACutOutlivesAFailedDelivery` in `internal/span/exact` had 589 of 1,215 traces without the fix.
