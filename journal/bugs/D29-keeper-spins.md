# D29: the center's keeper repeats a step that changes nothing, without a pause

**Status:** fixed.

**Found by** reading, after `TestCutCallsCountOnceUnderRandomFaults` had hung for an hour in one run.

**How it showed.** Only the last lines of that run's goroutine dump were kept. A goroutine's number in them placed the hang in that test. In simulated time a loop that never sleeps stops the clock; on a real node it takes a core and floods etcd.

**Cause.** Expiry and the joins both said that there was more to do when their write had been refused, or a file had gone.

**Fix.** The keeper goes on at once only if the ledger has moved. That holds for all five of its jobs.

**Cost.** One more read of etcd after a step.

**Wrong at first.** This was not what had hung. That was a mutex: `learn` held it while it read from a peer, and in simulated time a goroutine that waits for a mutex stops the clock. It showed in 3 of about 240 runs under load, and the mutex is now a channel.

**Tests.** `TestAKeeperWhoseWritesAreRefusedRests` in `internal/center/ledger`, which failed before.
