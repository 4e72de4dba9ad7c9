# R1: a shard held 7.5 million spans as trees, not 20 million

**Status:** fixed.

**Found by** a review of release 732badbd, made by a model.

**How it showed.** The manual's own `tracefold fidelity` command, with three shards, counted a quarter of the reference window flat, and flagged 2,068 of 2,100 services with `rare shapes`. Edges of 2 GiB did the same past 125,000 spans/s each.

**Cause.** The log of trees had 3/8 of the fitter's memory. That was sized for 8 bytes a span, and keys for joins had since made it 20. No test fitted a full window on one shard.
The bound also counted the chunks that had already left the memory.

**Fix.** The logs have a bound of their own, `Config.LogBytes`. On an edge it follows what the owners of the slots can merge, since chunks wait on the disk ([a window on disk](../window-on-disk.md)).
The offline tools keep their chunks in memory, and get four times the old room.

**Cost.** `fit` and `fidelity` may take up to 2 GiB more for each shard, but only for windows that they used to coarsen.

**Tests.** `TestOneFitterHoldsTwentyMillionSpansAsTrees` in `internal/model`.
