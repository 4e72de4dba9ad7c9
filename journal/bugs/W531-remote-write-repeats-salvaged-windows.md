# W531: after the loss of its etcd data, the center sent its stored windows again

**Status:** fixed. No release had it.

**Found by** reading, in an independent test of alerting that a model ran, and then reproduced.

**How it showed.** The counters began again from zero, and then took in every window that the center applied again from its files. The receiver refused the old samples, and read the first new one as up to two days of traffic in one minute.

**Cause.** The sender begins with the first window that was applied after its node started, and those windows are.

**Fix.** The head of the ledger says up to where windows were applied again, and the sender begins after that. It also leaves out stored models that turn up later.

**Tests.** `TestWindowsThatAreAppliedAgainAreNotSentAgain` in `internal/center/notify/remotewrite`.
