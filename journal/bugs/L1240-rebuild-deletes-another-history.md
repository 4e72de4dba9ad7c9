# L1240: a second rebuild deleted the history that the first had promised to keep

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket and of backups.

**How it showed.** A center lost its disks, and was started with a typo in its bucket's path. It took a window, and the path was mended. The log said that the later history "is neither read nor deleted".
The operator rebuilt the center, as the manual advised. It counted 0 of 1,000 spans, and all old objects were deleted within seconds. A restore from a backup did the same to all that came after it.

**Cause.** The center that was behind took the next term, so its snapshot was the newest. That it shared its bucket was noted only in etcd, which a rebuild starts without. Even before the rebuild, it deleted the files that both histories named once it had dropped them itself.

**Fix.** The note is gone. A center deletes only the snapshots of its own term, and of the one that it was rebuilt from. It reads any other, and deletes nothing that one names. `status` shows such a snapshot, and the manual says how to choose either history.

**Considered.** A center that is behind could refuse to write until an operator decides, and a rebuild would then find the richer history by itself. But a group whose etcd went back by one round looks the same, and would stop copying and fill its disks.
Nothing tells which history is wanted: after a restore that has run for months, it is the one that was behind.

**What it costs.** The other history's files stay until an operator deletes its snapshot, whatever the retention.

**Tests.** `TestNoRebuildDeletesAHistoryThatItDidNotStartFrom` and `TestARestoredCenterDeletesNoFileOfTheLaterHistory` in `internal/center/ledger` failed before. The script is `bucket/second_rebuild_deletes_history`, also with `--restore`.
