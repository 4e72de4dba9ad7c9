# D2+: the merge's flat table of calls is not charged

**Status:** fixed. It was what the fix of [D2](D2-merge-out-of-memory.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** Each shard bounds its own table, but one owner merges them all. With four shards and other pairs of a caller and a callee on each, an owner that may take 512 KiB held 700.

**Cause.** Nothing folded the table, as its pairs are the exact counts of calls.

**Fix.** Once the pairs take half of the owner's unit of memory, which is at least two million pairs, it gives them up. The spans that it has so far become [only counted](../counted-tier.md), with that tier's marks. Their counts and percentiles stay exact.
Their services are flagged `rare shapes` too. That flags their requests served and calls sent, since the pairs also said which spans were nested.

**What we did not choose.** To divide the bound among the shards would push back far too early, since ordinary shards have mostly the same pairs.
The cells themselves still grow with the distinct rows of all shards, which is [D19](../../README.md#known-issues).

**Tests.** `TestAFlatTableOfManyShardsFitsItsOwner` in `internal/model`.
