# Z10: real traces are given up without need

**Status:** open. It was also reported as S16.

**Found by** a model's reading of the code and the documents.

**How it shows.** They last 10 hours with 12 regions, and not `retain_models`. Restarting all edges, as an upgrade does, loses the undelivered sample.

**Likely cause.** The archive keeps a bounded number of small files, and the sample waits only in memory.

**Tests.** None. It has not been reproduced.
