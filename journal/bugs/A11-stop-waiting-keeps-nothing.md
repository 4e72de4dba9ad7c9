# A11: a start by empty voters deleted the third voter's etcd data

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After `stop-waiting`, the third voter returned, and the only copy of the old ledger was gone.

**Cause.** An opening from empty disks wrote no record, so the returning voter saw nothing to keep.

**Fix.** Such an opening begins a new group ([B2](B2-foreign-directory.md)), and a voter from another group links its etcd data under `kept/`.

**Cost.** That space, until an operator deletes it.

**Tests.** `TestAStartByEmptyVotersKeepsTheThirdsData` in `internal/node/coord`.
