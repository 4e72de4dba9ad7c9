# D620: a slow start of etcd crashes the process

**Status:** fixed, from the release after 1672ed94.

**Found by** the tests of `node/coord`, under the race detector on an overloaded machine.

**How it showed.** A nil pointer in `processInternalRaftRequestOnce`, called by etcd's periodic compactor.

**Cause.** etcd starts its compactor while it builds the server, and only later makes the table that every request needs. The first compaction is due one history after the first step.
The history is two minutes in the product, so that takes a start that is paused or meets a hung disk. In tests it is 2 s.

**Fix.** etcd's own compaction is off. The node runs the same compactor once etcd has started, and only the leader's compacts, as before.

**Tests.** `TestAStartOfEtcdMayTakeLongerThanItsHistory` in `internal/node/coord`.
