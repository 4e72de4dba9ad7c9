# D2+: the merge's flat table of calls is not charged

**Status:** open. It is what the fix of [D2](D2-merge-out-of-memory.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** Each shard bounds its own table, but one owner merges them all. With four shards and other pairs of a caller and a callee on each, an owner that may take 512 KiB held 700.

**Cause.** Nothing folds the table, as its pairs are the exact counts of calls. Its rows would have to be folded as they are read, or it would have to be divided among slots.

**Tests.** Expected to fail: `TestAFlatTableOfManyShardsFitsItsOwner` in `internal/model`.
