# B19+: another installation's files count

**Status:** partly fixed. A single file that is copied into a stamped folder still counts. It is what the fix of [B19](B19-foreign-segments-counted.md) left. It was also reported as V8.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 500 foreign spans counted after the upgrade, with no mark. Release 732badbd counted none.

**Cause.** The upgrade stamped any folder as the node's own, and a single file does not name its installation.

**Fix.** Release 732badbd named its authority in each segment's id and each label. Before the upgrade stamps a folder, it moves the files that name another to `NAME.foreign`, unless the group lists them.

**What is left, and why.** An id in every file would catch single files. But a group's nodes need not all have one id, as when it has moved to a new authority. Its own files would then be refused just when etcd has lost their records. The group must first agree on its ids.

**Tests.** `TestAnUpgradeAdoptsNoSegmentOfAnotherAuthority` in `internal/node`, and `restore/foreign_folder_at_upgrade` in `test/cases`. `TestAFileOfAnotherInstallationIsNoOrphan` in `internal/node/store` shows what is left.
