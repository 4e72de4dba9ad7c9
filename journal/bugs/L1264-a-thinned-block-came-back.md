# L1264: a recovery took back a block that had been left to its parent, and lacked late spans

**Status:** fixed. No release had it.

**Found by** `TestACenterThatLostOnlyEtcdJoinsItsBucketAndItsDisks`, once the second fix of [L510](L510-late-calls-lost-in-a-recovery.md) made hours again from the blocks below them. It then counted 1,063 calls of 1,064.

**How it showed.** After a recovery, ten minutes lacked a late span, with no mark. The hour had it, so the test's totals had been right. If the hour was made again before the block was thinned again, the span was lost for good.

**Cause.** A recovery refused a block only if the checkpoint listed a later version of that same block. One that had been left to its parent is not listed at all, so any old version passed.
Those come from the bucket's last snapshot, from a backup of etcd, or from the disk of a node that was away. Spans that came later are in the parent alone, and their records are gone.

**Fix.** A block that is not listed is compared with the nearest listed block above it, and is refused if that is later.

**Tests.** `TestABlockThatWasLeftToItsParentDoesNotCountAgain` in `internal/center/ledger` fails without the fix.
