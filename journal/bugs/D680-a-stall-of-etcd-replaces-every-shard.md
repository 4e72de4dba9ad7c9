# D680: a stall of etcd made the region throw away most shards' work

**Status:** fixed.

**Found by** two runs of 83 edges on separate machines, at 087d30c5 and c4dd60a3. In the second, 65 edges lost their leases in one second, before any had been restarted.

**How it showed.** The leader gave their partitions to new shards, which needed over a minute to replay. Meanwhile shards skipped 1,702 ranges whose holders had no lease, which was [D561](D561-segments-in-doubt-after-restarts.md).

**Cause.** etcd's leader had no CPU to spare ([D681](D681-the-region-waits-for-its-busiest-voter.md)), and renewed leases too late. A node that lost its lease began a new session, and so lost its shards even if it was back at once.
All other nodes took it for dead meanwhile.

**Fix.** A session now outlasts a lease. A node that sees signs of a stall gives the others a few seconds to register again, before it takes them for dead. [The journal](../lapsed-leases.md) has the options.

**Cost.** A node that dies during a stall is missed up to 3 s later, or 12 s in a group of over 48. There, every death is seen 2 s later.

**Tests.** `TestAStallOfEtcdCostsNoShardItsWork` in `test/sim`. `TestNodesHaveTimeToRegisterAgainAfterAStall`, `TestALargeGroupWaitsForNodesWhoseLeasesEndTogether` and `TestANodeWhoseRenewalsAreAlwaysLateStillSeesDeaths` in `internal/node/coord`.
`test/cases/region/etcd_stalls.py` has real processes. It failed both of its first runs with the fix, on an overloaded machine: no stall moved partitions, but one edge later fell silent and was replaced. It passed its one run on a quiet machine.
