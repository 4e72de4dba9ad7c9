# D561: some spans were still not counted six minutes after 83 edges had restarted

**Status:** fixed. It was a delay, and no span was lost in the run that repeated it.

**Found by** [a run on separate machines](../where-the-time-goes.md#the-third-run-at-087d30c5), at 087d30c5.

**How it showed.** A region of 83 edges took 1.5 million spans/s, and one edge was restarted every 3 s. Six minutes after the last restart, the center had 21,320 spans fewer than the 511,410,633 that were acknowledged.
Every window was marked with "acknowledged data may be on nodes that were away at the seal", though all edges were up. The promise is that all data on live disks counts 180 s after the last fault.

The machines were given up then, so we ran it again at c4dd60a3. Four minutes after the last restart, 96,437 of 485,882,537 spans were missing, and 36 segments were in doubt. Three minutes later the totals were equal, and the marks were gone.

**Cause.** The restarts only made it last longer. Before they began, 65 edges lost their leases in a stall of etcd ([D680](D680-a-stall-of-etcd-replaces-every-shard.md)), and shards at once skipped 1,702 ranges whose holders had no lease.
A skipped segment is read again by all shards. The leader published only 32 MiB of those in the time of the longest lag of any shard, whatever the region's size. That is one or two segments, and the longest lag was up to five minutes.

**Our wrong guess** was a segment whose length the leader could not settle. Nothing said which segments were in doubt or why, and the same mark stands for both.

**Fix.** Shards no longer skip anything in a stall of etcd. If they do skip, the leader publishes up to 8 MiB again for each edge with shards, and 32 MiB of any one writer. For 83 edges that is about 20 times as much.
`tracefold status` and the leader's log now name each segment in doubt, and what it waits for.

**Tests.** `TestSkippedSegmentsAreCutAgainAsFastAsShardsRead` and `TestDoubtsSayWhatEachSegmentWaitsFor` in `internal/edge/leader`, and those of D680.
[A simulation](../lapsed-leases.md#looking-for-a-loss) of overlapping restarts and lost leases found no loss.
