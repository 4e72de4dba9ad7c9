# D1244: a rebuild from the bucket during an upgrade finishes that upgrade, unasked

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** The way back is gone, and nothing says so. A region's `finish` is then allowed too. It is the other side of B763, and a fix that only refuses an older build would leave it.

**Promise.** `guide/upgrade.md`: "The new nodes go on writing the older formats until you finish the upgrade. Until then, any node can go back."

**How it showed.** The group is at version 1 on the next build. It is wiped and rebuilt, and is at version 2. The older build then ends with "the group has reached version 2".

**Runs.** The tester's script, with the build of `next-release.patch`: 2 of 2, and once with three nodes. The control passes.

**Cause.** Empty nodes form a new group, which takes the newest version that they share (`firstVersion` in `node/coord/version.go`) before the bucket is read. The snapshot has no version.

**Tests.** `bucket/rebuild_ignores_group_version` is expected to fail.
