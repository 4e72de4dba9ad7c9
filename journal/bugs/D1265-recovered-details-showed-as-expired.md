# D1265: details that a recovery brought back could show as expired

**Status:** fixed. No release had it.

**Found by** running the ledger's tests with the seeded delays of [L1260](L1260-thinned-block-stopped-joins.md).

**How it showed.** `TestACenterThatLostOnlyEtcdJoinsItsBucketAndItsDisks` had "533 spans of a tenant, not 532". The count was whole, but the answer said that the last ten minutes of the bucket's snapshot had expired.

**Cause.** The regions start from a snapshot and are then brought up to their checkpoints, one by one. Ages count from the newest window of any region. So a region that waits for its turn can expire its last models before their block is due, and marks their details as gone.
The recovery kept all such marks, though it brought the block that has those details. The failing run was not traced step by step: this was read from the mark's place, and the test below forces that order and gets the same mark.

**Fix.** The recovery drops those marks where every block of details was made after the ledger's last window. Such a block is not the ledger's own, and the checkpoint's marks say what it lacks.

**Tests.** `TestDetailsThatARecoveryBringsBackDoNotShowAsExpired` in `internal/center/ledger` fails without the fix.
