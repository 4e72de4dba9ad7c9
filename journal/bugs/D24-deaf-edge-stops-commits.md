# D24: one edge that heard no cuts stopped all commits

**Status:** fixed.

**Found by** an independent test of network faults, run by a model.

**How it showed.** One edge of five got no large packets. After 240 s no window had been committed, and the four others had refused everything for 94 s.

**Cause.** Its watch of etcd was stuck, but it kept its lease and answered the leader. Its shard waited for the next cut, and measured its lag by its own view, so it reported nothing wrong.

**Fix.** Each report says which cut the node has heard. One that is over five behind for 8 s is treated like one that does not answer.

**Cost.** A node whose etcd is that far behind loses its partitions until the commit after it has caught up.

**Tests.** `TestANodeThatAnswersButHearsNoCutsLosesItsPartitions` in `internal/edge/leader`.
