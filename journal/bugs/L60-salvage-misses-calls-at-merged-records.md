# L60: a loss of etcd's data loses joined calls where the merged records end

**Status:** open. It is what the fix of [A12](A12-history-cap-silent.md) left.

**Found by** the model that wrote that fix.

**How it shows.** Calls between regions or seals are missing from the graph for about 15 minutes on each side of the newest merged window, which is 15 days old with 12 regions. Those windows are marked. Before that fix, the older half had expired.

**Cause.** The files of joins have no labels until they are merged, so a recovery joins the calls again from their ends. A merged record has no ends. To keep them would join its own calls twice.
The fix is to label every file of joins with how far it reaches.

**Tests.** Expected to fail: `TestCallsAcrossTheLastMergedRecordAreRecovered` in `internal/center/ledger`.
