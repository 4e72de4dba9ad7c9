# L140: a passing disk fault ended a node that was joining its group

**Status:** fixed.

**Found by** an independent test under faults, run by a model.

**How it showed.** A node that started, or had to join again, while its disk was read-only or gave I/O errors ended with status 1. The manual says that such a node counts as absent and tries again. No data was lost, but without a supervisor it stayed down.

**Cause.** Only the membership's own start was tried again, and only for `EIO` and `ENOSPC`. The stamps, the store and the segments are opened outside that, and `node.Run` joined again only when the group asked it to.

**Fix.** `vfs.MayMend` says which errors are of a disk that may mend. For those the node logs the fault and tries again every 2 s, wherever its start failed.

**Cost.** A data directory that is read-only by mistake no longer ends the node. Its log says so at each try.

**Tests.** `senders/read_only_disk_ends_node` in `test/cases`.
