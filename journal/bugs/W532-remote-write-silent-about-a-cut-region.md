# W532: remote write stopped saying that a region was cut off

**Status:** fixed. No release had it.

**Found by** an independent test of alerting on real processes, run by a model.

**How it showed.** The center was restarted while a link was cut. Prometheus went on showing `tracefold_live_complete` as 1, and `LiveCountsIncomplete` could not fire there. By the code, a cut of over 10 minutes also ended the samples, which would have resolved that alert.

**Cause.** The sender knew only the regions of which its node held a report.

**Fix.** It takes the regions from the ledger too, as the center's own PromQL does. Without a report, the center's clock says which tick is due.

**Tests.** `TestARegionWithoutReportsIsIncomplete` in `internal/center/notify/remotewrite`.
