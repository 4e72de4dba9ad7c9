# W19: the table of services keeps a count from before a join

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** It showed 600 requests, while `operations` had 200.

**Cause.** The cache's key had each region's next window, but a join changes the sums between two deliveries.

**Fix.** Keys come from `Engine.Version` and `Engine.WindowVersions`, which name the files that are read, with the joins'.

**Tests.** `TestTheTableOfServicesFollowsAJoin` in `internal/center/webui`. The first to show it was `ledger/overview_stale_after_join` in `test/cases`.
