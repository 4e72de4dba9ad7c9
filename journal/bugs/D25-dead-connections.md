# D25: dead connections were never given up

**Status:** fixed.

**Found by** an independent test of network faults, run by a model.

**How it showed.** After a firewall dropped the open connections once, a region acknowledged nothing for 168 s, and edges that were no voters stayed out for up to 934 s. After a partition of 115 s, nothing was acknowledged for another 104 s.

**Cause.** The connections to etcd had only TCP's keep-alive, which does not run while data is unacknowledged. Raft's streams have no read timeout in effect.

**Fix.** The connections to etcd have gRPC's keep-alive. Voters that hear each other on the peer port, but have no leader for 10 s, start the group again, which makes new streams.

**Cost.** A ping every 10 s on an idle connection. One voter whose streams alone are dead is no spare until TCP ends them, after 165 s; the node itself goes on through the other voters.

**What went wrong.** etcd gives no hold on the sockets that raft dials, so their timeouts could not be set. Restarting any voter without a leader would take out a working node whose raft port alone is blocked.

**Tests.** `TestASilentConnectionToEtcdIsReplaced` and `TestVotersThatHearEachOtherButElectNobodyStartAgain` in `internal/node/coord`.
