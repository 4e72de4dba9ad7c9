# L1223: after the center's disk is restored from a snapshot, Prometheus counts all earlier spans again

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: "A counter never falls", and "Counters begin again from zero ... when the center is restored". promises.md excepts only snapshots of a region and the center together. Here only the center is put back, and it knows, since it books the windows between as lost.

**How it showed.** The center's volume is put back from a snapshot of the device. Remote write goes on from the snapshot's counters: `... 10700 10750 10250 10300`. Prometheus reads a reset, and takes the whole value for new traffic. 11,070 spans were sent, and `increase` is 21,200. On a real center that is all the spans and errors since the counters began, in one minute, so error budgets and traffic rules are wrong. The backup page's own way, by files, is sound.

**Runs.** `snapshot_makes_counters_fall`, with a real Prometheus 2.42 and ext4 on a loop device: 2 of 2. `--control` restores the same snapshot as files: the counter goes to 0, and `increase` is 10,950.

**Cause, by reading.** `places` (center/notify/remotewrite/place.go) begins again only if etcd's epoch or `RestoredKey` has changed, and a snapshot keeps inodes and birth times, so neither does. The ledger does learn that the center lost windows that it had confirmed (the region's chain breaks), but the sender does not use that.

**Tests.** `alerts/snapshot_makes_counters_fall` is expected to fail.
