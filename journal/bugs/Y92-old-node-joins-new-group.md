# Y92: a node of c298602d was let into an upgraded group

**Status:** fixed. No release had it.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An edge that was off during the upgrade joined and ended 38 times in 130 s. An old center node took the ledger's role, and joined no calls for 30 s.

**Cause.** The records' formats had new versions, and the protocol between nodes had not.

**Fix.** The protocol is version 5.

**Tests.** `TestANodeOfTheLastReleaseIsRefused` in `internal/node/peer`, and `restore/old_edge_joins_new_region` in `test/cases`. Both failed before.
