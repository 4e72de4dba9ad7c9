# Y7: a slow or half-mute leader of etcd stops its whole group

**Status:** open.

**Found by** an independent test of slow nodes, run by a model.

**How it shows.** The sound edges refused all data for 7 to 38 s. At the center, no region delivered anything.

**Likely cause.** Raft's heartbeats still arrive, and a leader hands over only if it has committed entries that it has not applied.

**Tests.** `gray/mute_etcd_leader_stops_region` and `gray/slow_etcd_leader_stops_deliveries` in `test/cases`.
