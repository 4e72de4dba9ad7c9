# L84: a rebuilt center listed nothing from before a region's present chain as lost

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A region lost etcd's data, and later the center was rebuilt. The windows from before the first loss were no gap: they were not listed at all.

**Cause.** A new ledger began at the first window of the region's chain, and the region had begun a new one.

**Fix.** The shipper asks the center once a minute where the region's history begins, keeps the earliest answer in its etcd, and tells it in heartbeats. A new ledger begins there.
Keeping it in the region's own files would not outlast a rebuild of the region.

**What went wrong first.** A view need not have the latest heartbeat, so the test failed once in twelve runs. A heartbeat to a new ledger now moves its tick.

**Cost.** One more time in each heartbeat. If both ends lose everything within a few minutes, nobody is left to know.

**Tests.** `TestARebuiltCenterListsHistoryFromBeforeTheRegionsChainAsLost` in `internal/center/ledger`, and `TestARegionTellsACenterWhatItHasForgotten` in `internal/link`.
