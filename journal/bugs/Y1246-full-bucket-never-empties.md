# Y1246: a bucket that was once full stays full, though all that it holds has expired

**Status:** open. A fix was made, and undone.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How it showed.** With a quota of 4 MB and ages of 30 s, history took 0.1 MB after a burst had expired. The bucket still held 4.7 MB, and its last snapshot was 104 s old and ageing.

**Cause.** A round deleted garbage only after it had uploaded every new file and the snapshot, for which there was no room.

**The fix that was undone** is [a patch](../full-bucket.patch). A round that cannot store those deletes what the ledger no longer names. It keeps the files of the stored snapshots unless they have expired since, and all files of other histories.

**Considered.** Deleting only what no snapshot names is not enough, as the last snapshot can itself fill the bucket. Deleting all that the ledger has dropped is too much: a window that was folded into a block would be lost in a rebuild, as the block is not there yet.

**What it cost.** A center that is rebuilt before the next snapshot shows those expired windows as lost until it expires them too.
A snapshot can also arrive after its upload was given up, or from a node that was paused. If later rounds fail meanwhile, it may lack files that the ledger has replaced, and a rebuild before the next sound round would show their windows as lost. A tester showed that in 3 runs of 3, as L1442: one window was marked as having lost calls.

**Why it was undone.** A model-run tester of it showed a loss, as L1441. While the bucket refused writes, a model passed `retain_models` and its object was deleted. The center was then lost.
The rebuilt ledger had the old horizon, so it took the model for lost and not for expired. It dropped that hour's blocks of profiles and counts by value, which it could no longer make again: 100 spans by value became none.
A bucket that stays full loses nothing, and an operator can give it room.

**What to try next.** A rebuilt center must keep a block of details whose model is gone, and a full bucket must keep a model whose details are in no stored block.

**Tests.** `bucket/full_bucket_never_empties` is expected to fail. `bucket/refused_writes_cost_details` fails with the patch, and must pass.
