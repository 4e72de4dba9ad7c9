# D96: an export among many full regions has no limit on its memory

**Status:** partly fixed: the files of anchors are still not counted.

**Found by** a model's reading of the code.

**How it shows.** By arithmetic, an export among twelve regions at full load takes over 10 GB.

**Cause.** It opens every model within 15 minutes, and kept all that it had read of each, uncharged. Its many keys led to every page of links, and traces that cross regions to most services' values.

**Fix.** A page of links is kept only if it has the key that was looked for; otherwise only a filter of its keys stays. The exports of a node share one query's memory.
When an export's tables pass its share, it drops those of all models but the one that it is reading, and decodes them again as needed. In the test, twelve small regions take 34 MiB with no room for tables, against 85 MiB with ample room, and the traces are the same.

**Cost.** An export that lacks room decodes tables several times. That was not timed.

**What is left.** An export still reads each model's file of anchors whole, as a later answer may replace it. By arithmetic that is 2.7 GB among twelve regions at full load, and the filters take 0.5 GB. That file would have to say with which answer each anchor came.

**Tests.** `TestAnExportAmongManyRegionsKeepsToItsMemory` in `internal/center/query`. Expected to fail: `TestAnExportHoldsNoWholeFileOfAnchors`.
