# W46: the alerts miss a restored center

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** The alerts on lost windows and broken chains can stay silent after a center is restored at another address, or after over 30 minutes.
Prometheus had 8 lost windows and epoch 2, and neither alert was ever pending.

**Cause.** `deploy/alerts.yaml` compared each series with its own last 30 minutes, and a new series begins at the bad value.

**Fix.** The center exports the times of each region's last break and loss, and both alerts also fire for 30 minutes after those.

**Tests.** `deploy/alerts_test.yaml`, and `restore/alerts_miss_restored_center` in `test/cases`.
