# B19: another installation's segments are counted

**Status:** partly fixed: files that cannot be told from the group's own are open. The fix of [A7](A7-intact-segments-unread.md) caused it for segments, so no release has that part.

**Found by** `TestOneDamagedNode`, seed 1007, run by a model.

**How it showed.** One edge of three started with another installation's `segments` directory. The center then counted that installation's spans, with no mark.

**Cause.** A copy of another epoch that has no record is registered again, as etcd may have lost it. Nothing said whose epoch that was.

**Fix.** A writer's name, and so each segment's id, has a hash of its authority and region. A copy of another epoch with another hash is moved to `segments.kept/` unread, unless it has a record.

**Cost.** Ids are about 8 bytes longer. If a region loses all its etcd data while it has segments from writers that started under its former authority, those are kept for the operator and not counted.

**Left.** Segments that an earlier release wrote name no origin, and are taken for the region's own. So are those of an installation with the same authority and region name.
Files in `store` from a region of the same name are taken by a region that has no chain yet, and by a center that has nothing of that region or finds a gap in its deliveries ([B21](B21-foreign-store-replaces-windows.md), [B22](B22-foreign-spool-shipped.md)),
unless their authority rules them out ([B20](B20-foreign-store-applied.md)). It does not if an earlier release wrote them or it is the same. Nor does it if the group has one node, or two nodes hold such files:
a group that has changed its authority and lost its etcd data looks just the same, and needs them.

**Considered.** A list of the node's epochs in `coord/state` is lost in the very faults that the recovery is for. A file in `segments/` is copied with it, and says nothing of a mixed directory.

**Tests.** `TestAnotherInstallationsSegmentsAreKeptAndNotCounted` in `test/sim`, and seed 1007. `TestAnEmptyLedgerTakesNoFilesOfAnotherInstallation` in `internal/center/ledger`, whose center has one node and no authority, is expected to fail.
