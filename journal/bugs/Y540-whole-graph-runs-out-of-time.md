# Y540: the whole graph worked until its time ran out, three times over

**Status:** fixed. The answer is still far slower than its target: see [running sums](../running-sums.md#the-whole-graph).

**Found by** `BenchmarkReplayedHour`, and by reading the route's code.

**How it showed.** `/edges` without a service, for a large fleet, used all cores for 30 s or more and then failed.

**Cause.** The route makes four reads, and each has the whole limit of time. Nothing judged whether they could end. The first three all ran even after one had failed.

**Fix.** The route stops at its first failure, and makes its largest read first. That read compares the bytes that it has added with those that are left, and refuses a request that would take over twice the limit.

**Tests.** `TestTheWholeGraphIsRefusedEarlyOnlyIfItCannotEndInTime` in `internal/center/api`. It fails without that comparison.

**Second reading,** by a model that had written none of it, and without a new run. A refusal cannot give a wrong or partial answer: the route returns at once, and a running sum that was being moved is discarded, not left half done.

It does refuse some requests that would have been answered. The estimate takes all four reads to be as slow as the first, which is the largest, and each read still has the whole limit to itself.
So a graph whose first read needs over 15 s of the usual 30 is refused, though the whole might have taken under a minute. We kept that: the refusal is quick and says what to ask instead.
