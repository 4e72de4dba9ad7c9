# D1610: with twelve regions on seven center nodes, joined calls fall behind without end

**Status:** fixed.

**Found by** a model that ran the fleet at full size, on 8d773cc6.

**How it showed.** Counts were 104 to 141 s old, but the calls between regions were joined only at an age of 300 to 480 s, and each window took longer. The center's machines were 69% idle.
No earlier run had measured this age. We asked every few seconds how many of a window's calls were still from `(caller not seen)`: about 213,000 in each region when it was applied, and under ten at the end.

**Wrong guess.** I first blamed my own set-up, which capped each center node at 20 Mbit/s towards all regions together. No connection had unsent bytes.

**Cause.** In 70 dumps of the center's goroutines, 77 of 120 regions' replies were being taken, and 58 of those were reading one group of a model. 49 of those reads were from another node.
`Model.Callers` read each group that had an anchor by itself, one after another. That took 2.5 CPU-seconds a model, so no profile showed it, and on one machine a read is quick. With a round trip of 2 ms it took longer than a window.

**Fix.** Groups that lie near each other are read together, up to a megabyte, and those runs are decoded on all cores. A region also searches up to three span indexes at once, where it took one after another.

**Tests.** `TestCallersReadsManyGroupsAtOnce` in `internal/center/sums` counts the reads. Without the fix, 265 groups take 265.
