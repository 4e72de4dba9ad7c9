# B19+: another installation's files count

**Status:** fixed. It is what the fix of [B19](B19-foreign-segments-counted.md) left. It was also reported as V8.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 500 foreign spans counted after the upgrade, with no mark. Release 732badbd counted none.

**Cause.** The upgrade stamped any folder as the node's own, and a single file does not name its installation.

**Fix.** Release 732badbd named its authority in each segment's id and each label. Before the upgrade stamps a folder, it moves the files that name another to `NAME.foreign`, unless the group lists them.

Each new segment and labelled file also names its *owner*, a hash of its writer's stamp. One that the group does not list is used only if its owner is one of the group's (`node/owners.go`).
A group's nodes need not all have one stamp, as when it has moved to a new authority. So each node puts its owner in etcd, and notes the others' on its disk, where they outlast a loss of etcd's data.

**What cannot be known.** A single file of c298602d or earlier has the same bytes in every installation, or only an authority that may have changed. It counts if it is copied in after the upgrade, as the group's own such files must.

**Cost.** Nine bytes in each label, eight in each writer's name, and one write to etcd at each start.

**Tests.** `TestAnUpgradeAdoptsNoSegmentOfAnotherAuthority` and `TestANodeUsesOnlyTheSegmentsOfItsGroupsOwners` in `internal/node`, and `TestAFileOfAnotherInstallationIsNoOrphan` in `internal/node/store`. `restore/foreign_folder_at_upgrade` and `restore/foreign_single_files` in `test/cases`.
