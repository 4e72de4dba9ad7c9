# A2: one center's settings expired everybody's history

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With one of three centers at a smaller `disk_bytes`, 36 of 69 windows expired at a restart. A shorter `retain_models` or `retain_sums` on the keeper did the same every time.

**Cause.** The keeper began with its own size, and always used its own ages. Real traces had the same fault, and expired by the keeper's clock too.

**Fix.** Each node writes an offer of its sizes and ages to etcd. `center.agreed` is the one place that turns them into limits, for the ledger and for real traces: the longest ages, and the sizes that most nodes do not exceed. It gives no answer until this run and most nodes have told. Real traces age from the ledger's present.

**Cost.** A few reads of etcd before each expiry. A shorter age waits for every node, so a dead one must be forgotten first. One new key for each node, which 2416ff7 ignores.

**Found in the fix,** by an independent test of it, run by a model. It first took the larger of two nodes' rooms. A group of two needs both disks, so the smaller filled and the center stopped. `TestACenterOfTwoKeepsWithinTheSmallerDisk` shows that.

**Tests.** `TestOneNodesSettingsExpireNothing` in `internal/center`. Its two ages fail on 2416ff7; the size is a race there, which the case `operator/small_center_expires` shows.
