# D32: an edge with a slow network kept its roles, and held up every commit

**Status:** fixed. 2416ff7 has it too.

**Found by** an independent test of lasting faults, run by a model.

**How it showed.** One edge of three could send only 1 Mbit/s, at 3,000 spans a second. Data was 228 s old if it led, and 227 s if it did not. Counts stayed exact.

**Cause.** Its link filled at the seal, when its chunks and fingerprints had to leave. It still answered a report now and then, so it kept its partitions. The leader counted each failed call to a shard as a quarter of a second,
however long it took. As leader it kept its lease, took the role again after each doubt, and began each limit anew.

**Fix.** The tries of [D28](D28-deaf-edge-refusals.md) carry 32 KiB and have a deadline, so a full link is a bad path too. A leader that is set apart resigns. Failed calls are timed by the clock.

**What was not enough.** The slow leader could not get its transactions through to etcd, and led for 40 s after it had found itself at fault: data was 147 s old.
Now another node ends its term, which the fence makes safe. Data was then at most 109 s old, and 98 s if the slow edge did not lead (one run each).

**Cost.** Those of D28. Once its link is quiet the node gets partitions again, and the next window can be late by as much. It goes on taking requests, some of which time out.

**Tests.** `TestALeaderThatCannotResignIsDeposed` in `test/sim`, and those of D28. The simulation has no slow links, so the figures are from real processes.
