# D501: a very large burst is taken before any limit holds

**Status:** open. Release 1672ed94 also falls behind.

**Found by** an independent test on real processes, run by a model.

**How it shows.** Three edges whose shards were slowed to 130 kB a second were offered 360 profiles a second, which is dozens of times that. Data got 262 s old, and a light sender of spans was refused for 100 s after the flood. Counts stayed exact.

**Cause.** A limit is published a few seconds after an overload begins. Until then only the cost of intake bounds what is taken. Those log positions keep all traces whole, so shards read them at the full cost.
It needs intake to be far cheaper than the shards' work, as with `shard_rate`.

**Tests.** Expected to fail: `TestABurstThatIsCheapToTakeLeavesDataFresh` in `internal/edge/pace`.
