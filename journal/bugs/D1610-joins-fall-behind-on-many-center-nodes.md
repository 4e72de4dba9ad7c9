# D1610: with twelve regions on seven center nodes, joined calls fall behind without end

**Status:** fixed.

**Found by** a model that ran the fleet at full size, on 8d773cc6.

**How it showed.** Counts were 104 to 141 s old, but the calls between regions were joined only at an age of 300 to 480 s, and each window took longer. The center's machines were 69% idle.
No earlier run had measured this age. We asked every few seconds how many of a window's calls were still from `(caller not seen)`: about 213,000 in each region when it was applied, and under ten at the end.

**Wrong guess.** I first blamed my own set-up, which capped each center node at 20 Mbit/s towards all regions together. No connection had unsent bytes.

**Cause.** In 70 dumps of the center's goroutines, 77 of 120 regions' replies were being taken, and 58 of those were reading one group of a model. 49 of those reads were from another node.
`Model.Callers` read each group that had an anchor by itself, one after another. That took 2.5 CPU-seconds a model, so no profile showed it, and on one machine a read is quick. With a round trip of 2 ms it took longer than a window.

**Fix.** Groups that lie near each other are read together, up to a megabyte, and those runs are decoded on all cores. A region also searches up to three span indexes at once, where it took one after another.

**That was half of it.** In the next run calls were joined at 153 to 173 s at first, and past 218 s once operators had joined. A reply now took 2 to 10 s, but a step of the joins took 15 to 45.
Of 218 samples of such a step, over 80 were reading a page of 16 KiB or a list's keys from another node. The two caches that spare a bucket such reads now also serve a file that is only on other nodes: keys are kept by window, and the third small read within 2 MiB fetches all of that.
They have the budgets that they had with a bucket. Queries do not use them, since one that reads a few kilobytes from each of hundreds of files would fetch far more than it needs.

**Tests.** `TestCallersReadsManyGroupsAtOnce` in `internal/center/sums` counts the reads. Without the fix, 265 groups take 265. `TestJoinsMakeFewReadsOfAFileOnOtherNodes` in `internal/center/ledger` counts those of the joins, on five nodes.
