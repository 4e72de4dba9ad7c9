# K1262: a test took the making of blocks for the work of a query

**Status:** fixed. The test was wrong.

**Found by** CI, under the race detector.

**How it showed.** `TestTheWorkOfByValueGrowsInLineWithABacklog` failed with "four times the windows took 55822336 bytes for 4761616".

**Cause.** The test counts what the whole process allocates during one query, just after a delivery, in real time. That delivery also has the region's owner make a block of sums and one of details for every ten minutes of the backlog.
Measured apart, the query takes 3.9 MB for 300 windows and 14.7 MB for 1,200. The blocks take 44 MB and 420 MB, and a heap profile puts those under `makeBlock`. So the test failed if about 4% of that work overlapped the second query. That the blocks cost so much is [D1261](D1261-a-model-is-decoded-for-each-block.md).

**Fix.** The test runs in virtual time, and measures only when every other goroutine rests. Each center ends before the next begins. The limit is still eight times.
Letting the center settle first would have been weaker, since the query then reads blocks and never the model. So the region has no owner during the first query, and a second query reads the blocks. Both must keep to the limit.

**The same mistake elsewhere.** The other tests that judge memory beside a center were read. `TestAnOpenOverviewKeepsNoMoreThanTheCacheHolds` stops its center first. Those in `internal/center/query` run in virtual time, and either let the center settle or mean to count its work. None runs in parallel with another test.

**Tests.** That test, in `internal/center/analysis`.
