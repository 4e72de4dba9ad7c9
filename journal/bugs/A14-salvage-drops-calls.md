# A14: recovering the center's ledger loses joined calls

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** After the loss of the center's etcd data, windows whose models had expired had 0 of their 200 joined calls, with no mark.

**Cause.** Files of joined calls have no label, so they are made again. That took the caller's model and its region's reserve, and one that had gone was passed over.

**Fix.** What came out of those is now stored with a label: the anchors that a region answered, and the parents that claims describe. Each window's label says how far its region
had answered. So the keeper makes the same calls again from files that last as long as the sums. If a file of answers is missing, its calls are marked (`center/ledger/beside.go`).

**Not chosen.** Labels on the files of joined calls. A step that was staged but never committed would count twice, and later steps need the answers anyway.

**Cost.** One more file for each model with claims, and up to 1.5 kB more in each label. Windows that an earlier release applied have no such files: their calls are joined again if their models and keys are still there, and else marked.

**Tests.** `TestJoinedCallsAreRecoveredWithTheLedger` in `internal/center/query`.
