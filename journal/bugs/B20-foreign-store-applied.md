# B20: another installation's stored windows are applied

**Status:** fixed.

**Found by** `TestOneDamagedNode`, seed 43003, run by a model on starved cores.

**How it showed.** One center node of three started with another installation's `store` directory, before the region's first window had arrived. The center then counted that installation's spans.
It also took the region for restored, and marked all its windows. With the link cut in place of the starving, it repeated at the first try.

**Cause.** A labelled file with no name is applied again if its window is past the region's last, as etcd may have lost its record. Nothing said whose file it was. A spool with no chain takes over such models too.

**Fix.** A label names its node's authority. `Store.Orphans` leaves out the files of another authority, unless two nodes hold some or the group has one node. They stay on disk.

**Cost.** A label is 41 bytes longer. If a group changes its authority, and then loses its etcd data and all but one of the disks with a region's earlier files, those are kept and not read.

**Left.** Files that an earlier release wrote name no authority, and pass for the group's own. So do those of an installation with the same authority. These cases and the two exceptions above became [B19](B19-foreign-segments-counted.md).

**Considered.** Leaving out every other authority's files, as [B19](B19-foreign-segments-counted.md) does for segments. Sums live for weeks, so a change of authority would leave the ledger without its way back.

**Tests.** `TestOneDisksFilesOfAnotherInstallationAreNoOrphans` in `internal/node/store`, which failed before.

**Since replaced.** Each folder now [names its installation](B19-foreign-segments-counted.md), which closes what was left. This check and its test are deleted.
