# D23: a node that heard no answers kept its roles from everybody

**Status:** fixed.

**Found by** an independent test of network faults, run by a model.

**How it showed.** When the leader stopped getting large packets, no node led for 185 s of a fault of 200 s.

**Cause.** Without answers the node stopped acting in its roles. But its renewals still reached etcd, so the lease never ended.

**Fix.** A node that is unsure of its lease renews it only after a read has been answered.

**Cost.** One more round trip when etcd comes back.

**Tests.** `TestANodeThatHearsNoAnswersLosesItsRole` in `internal/node/coord`.
