# Y1246: a bucket that was once full stayed full, though all that it held had expired

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How it showed.** With a quota of 4 MB and ages of 30 s, history took 0.1 MB after a burst had expired. The bucket still held 4.7 MB, and its last snapshot was 104 s old and ageing.

**Cause.** A round deleted garbage only after it had uploaded every new file and the snapshot, for which there was no room.

**Fix.** A round that cannot store those deletes what the ledger no longer names. It keeps the files of the stored snapshots unless they have expired since, and all files of other histories.

**Considered.** Deleting only what no snapshot names is not enough, as the last snapshot can itself fill the bucket. Deleting all that the ledger has dropped is too much: a window that was folded into a block would be lost in a rebuild, as the block is not there yet.

**What it costs.** A center that is rebuilt before the next snapshot shows those expired windows as lost until it expires them too.
A snapshot can also arrive after its upload was given up, or from a node that was paused. If later rounds fail meanwhile, it may lack files that the ledger has replaced, and a rebuild before the next sound round would show their windows as lost. That was found by reading, and has not been seen.

**Tests.** `TestAFullBucketIsRidOfWhatHasExpiredAndOfNothingElse` in `internal/center/ledger` failed before. The script is `bucket/full_bucket_never_empties`.
