# W46: the alerts miss a restored center

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** The alerts on lost windows and broken chains can stay silent after a center is restored at another address, or after over 30 minutes.
Prometheus had 8 lost windows and epoch 2, and neither alert was ever pending.

**Likely cause.** `deploy/alerts.yaml` compares each series with its own last 30 minutes, and a new series begins at the bad value. Exporting the times of the last break and loss would fix this and G16+.

**Tests.** `restore/alerts_miss_restored_center` in `test/cases`.
