# Y1091: requests that all name one parent take the center past twice its memory, and again after each restart

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Crash under a limit on memory, in a loop, from one sender in one region. Plain use is enough: a fixed `traceparent`, or a leaked context. 1672ed94 has it too.

**How it showed.** A service sends 10,000 requests a second with one trace id and one parent id. After 1.5 million, a center of 512 MiB passed 1,024 and was ended. With the sender stopped, it passed that again at each of the next two starts.
It also took 212 s of CPU, against 31 s for the same number of requests that each lack their own parent, where it peaked at 485 MiB. With the parent sent first it peaked at 940 MiB, and 3 million requests took it to 1,656.
One long job does the same while its root span has not come: 2,000 calls a second to another region took the center to 848 MiB in four minutes, in one run.
The need grows with all such spans in reach of the joins, which is 15 minutes or more, so a lower rate only takes longer.

**Promise.** `memory_bytes`, and "Fresh" for every region while the center restarts. Y130 is called fixed, but its fix assumes few ends for each key.

**Cause.** `sums.Join` sizes a batch at 2 KiB for each key, and `gathering.search` (`center/sums/gather.go`) then loads every end that has the key, from every model in reach. It does so again at each step, so the time is quadratic.
A heap profile had 774 MB under `gathering.search`.

**Runs.** `leaked_parent_kills_center`: 2 runs of 2, and 1 of 1 with `--sent`.

**Tests.** `extremes/leaked_parent_kills_center` is expected to fail.
