# A12: history ended at 15 days with 12 regions, whatever `retain_sums` said

**Status:** fixed.

**Found by** a model's reading of the documents and the tests.

**How it showed.** A center of 12 regions accepted 30 days. The ledger held 262,144 windows, so older ones showed as expired.

**Cause.** Each window had a record in etcd and in every node's memory, `ledgerBytes` bounded those, and only records named files.

**Fix.** Past that bound the keeper [merges the oldest records](../merged-records.md), and their files. Every window keeps its counts and its marks.

**Cost.** The records may take twice the memory: 256 MiB for single windows, and as much for merged ones. By arithmetic, that holds about 14 months of 12 regions, and less if few windows' sums fit into one file of 256 MiB.
A center with more windows than the bound rewrites their sums once or twice. A short query of such old windows reads a service's rows of up to 1,440 windows.
As in a roll-up, a name that one of the merged models folded away is flagged in each of those windows that folded any such name. A file that loses every copy takes all its windows with it.

**What is left.** [L60](L60-salvage-misses-calls-at-merged-records.md).

**Tried, and undone.** Refusing such a setting at start. 2416ff7's own message suggests `8760h`, and a long age is how one says "as long as there is room", so released configurations stopped starting.

**What went wrong first.** The mark for callers that came too late was worked out from each model's own start, and vanished with the merge. The comparison with a center that merges nothing found that.
A run of three real nodes with a lowered bound found a false mark after the loss of etcd's data: a merged record was taken for a window that had lost its answered keys.

**Tests.** `TestHistoryOutlivesTheRecordsOfItsWindows` and the rest of `merge_test.go` in `internal/center/ledger`, and `merge_test.go` in `internal/center/sums`.
