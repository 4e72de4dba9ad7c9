# Y7: a slow or half-mute leader of etcd stops its whole group

**Status:** fixed.

**Found by** an independent test of slow nodes, run by a model.

**How it shows.** The sound edges refused all data for 7 to 38 s. At the center, no region delivered anything.

**Cause.** Raft's heartbeats still arrived, so nobody called an election. A leader handed over only if it had committed entries that it had not applied.

**Fix.** A follower times empty commits once the leader answers late, or a voter's transaction is slow. After four in a row of over 750 ms it asks the other voters. If a majority agrees, each within 200 ms and with a write to its disk,
the one with the longest log calls an election. So the lead stays if all disks or paths are slow. The four commits double with each leader that is replaced, until a minute passes without a slow one.
The sound edges then refused nothing, and acknowledgements paused for 1 to 2 s.

**Cost.** Each follower exchanges 2 KiB with each voter twice a second. Voters that need over 200 ms for a round trip and two syncs keep their leader, however much slower it is.

**What was not done.** A handover by the leader waits for the successor to have its whole log, which a leader that can send no large packets never achieves. Timing commits all the time would write to every voter's disk in an idle group.

**Tests.** `TestALeaderOfWhichOnlyHeartbeatsArriveIsReplaced`, `TestOnlyAQuickMajorityChallengesTheLeader` and `TestPatienceGrowsWhileNoLeaderDoesBetter` in `internal/node/coord`. Also `gray/mute_etcd_leader_stops_region` and `gray/slow_etcd_leader_stops_deliveries` in `test/cases`.
