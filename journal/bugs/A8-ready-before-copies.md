# A8: a replaced machine was ready before it had its files

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three centers were replaced in turn, each time after `/readyz` and `status` had no complaint. A node was ready with 0 of 2,340 files, and 127 windows were lost.

**Cause.** Readiness asked only the ledger, and nothing showed the store's count of short files.

**Fix.** A node whose disk started empty, or lacks a copy that it is listed for, fails `/readyz` until the files of that moment have their copies (`store/health.go`). It still takes requests. `status`, `tracefold_store_short_files` and an alert show short files on edges and centers.

**Cost.** Each node goes through the names every 5 s. A replaced node is out of a balancer for as long as the copying takes.

**Considered, or wrong at first.** Failing readiness whenever any file is short would take every node out of the balancer when all disks are full. A mark for a finished disk was the first design; a mark for an unfinished one leaves nothing behind, and does not hold up an upgrade.

**Tests.** `TestAReplacedNodeIsFilledOnlyOnceItHasItsCopies` in `internal/node/store`, which needs the new method; the case `operator/replace_in_turn`, which fails on 2416ff7.

**See also** A17: replacing edges in turn loses the spans of open windows.
