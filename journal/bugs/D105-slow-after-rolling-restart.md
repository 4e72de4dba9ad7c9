# D105: a large region stayed slow after a rolling restart

**Status:** fixed, if the cause is the one that we suspect. It was seen on b28d206d, and the run was not repeated.

**How it showed.** 83 one-core edges were restarted 3 s apart, under the 1 million spans/s that they could just carry. For five minutes afterwards they took 10,000 to 150,000, while the one machine that we looked at was 83% idle. Counts stayed exact.

**Suspected cause.** Each shard asks 83 holders for every log position, however few bytes that has. The controller divided that time by the bytes, so the less it admitted, the slower it believed the node to be.

**Fix.** The limit [follows from CPU time](../counted-tier.md). A wait counts only past what any log position takes.

**Tests.** `TestAFixedCostForEachPositionDoesNotLowerTheLimitForGood` in `internal/edge/pace`, which is a model of one edge.
