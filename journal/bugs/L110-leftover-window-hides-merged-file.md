# L110: one leftover window kept a merged file from counting

**Status:** fixed. It came with the fix of [A12](A12-history-cap-silent.md), and no release had it.

**Found by** a model's reading of that fix.

**How it showed.** A node was away during a merge, and so kept a window's own file. The center then lost its etcd data, and recovered while the merged file's holders were away. When they returned, the file's other windows stayed lost.

**Cause.** A merged file that turned up counted only if all its windows were lost, or if the ledger had exactly the records that it was made of.

**Fix.** It takes the place of all records and second models of its windows, if one of those is lost and the file has all the others. A longer gap is split around it.

**Cost.** If a leftover window had cut calls, they may have been joined again. The merged joins are then left out, and their windows are marked.

**Tests.** `TestAMergedFileCountsAfterOneOfItsWindowsDid` in `internal/center/ledger`.
