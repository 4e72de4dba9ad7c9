# L1242: an empty center deleted a bucket's files if their snapshot had not come yet

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket and of backups.

**How it showed.** A bucket was being copied to another site, in the order of its names, and a center was started there before the snapshot had come. It began afresh with no warning, and deleted all 17 objects of models and sums.

**Cause.** A bucket without a snapshot passed for an unused one, and all files under the installation's name for leftovers.

**Fix.** A center that has no record of a bucket does not begin in one that has files and no snapshot. It waits, and `status` says what to delete if the snapshot is gone for good.

**What it costs.** A center that loses etcd's data during its very first round, after some uploads, also waits for that.

**Tests.** `TestAnEmptyCenterWaitsForTheSnapshotOfTheFilesThatItFinds` in `internal/center/ledger` failed before. The script is `bucket/objects_without_snapshot_deleted`.
