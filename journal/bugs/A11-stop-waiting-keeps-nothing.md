# A11: `stop-waiting` with empty voters keeps nothing

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** Two centers came back empty and were told to stop waiting. The third returned intact, and the only copy of the ledger was deleted.

**Cause.** An opening from empty disks leaves no record (`node/coord/unproven.go`), so the returning voter does not see that it was passed over.

**Tests.** Expected to fail: the script `operator/kept_missing` in `test/cases`.
