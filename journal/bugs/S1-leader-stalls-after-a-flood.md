# S1: after a flood, the leader's collector held up every commit

**Status:** fixed. A flood still costs detail, and commits of about 50 s.

**Found by** a stress test of release 732badbd, run by a model.

**How it showed.** Three edges of one core and 2 GiB were offered four times their capacity for three minutes. Commits then took up to 176 s, and the region went on refusing its ordinary load until that stopped.
The leader spent up to 37 s of a minute in Go's collector and 6 in the merge, while the other two edges were mostly idle.

**Cause.** A late commit keeps two windows in memory. The leader also held about 550 MB that no budget covered, so its live heap reached Go's limit. Each collection then freed almost nothing, and the next began at once.
Only the commit could free that memory. This is what the leader's 1,640 MB held in one such stall:

| MB | What | Now |
|---|---|---|
| 320 | Every slot's body. Most of that is keys, which were copied again into their file | On the disk, and streamed from there into the store |
| 218 | Its own chunks of two windows | On the disk |
| 194 | The arena of traces, of which the account knew 50 to 110 | The account has all of it, and the traces move to a new arena when most is free |
| 91 | The encoded fingerprint file, beside the fingerprints | Dropped once it is stored |
| 55 | The shipper's copies of models, one of them already confirmed | That one is dropped |

Go means to hold its collector to half of the CPU. But it counts processors, and a 1-core edge has three, so that bound never applied. The collector's threads also outrank the merge's.

**Fix.** Chunks and bodies go through `base/scratch`, which keeps a sixteenth of `memory_bytes` in memory and moves the rest to unsynced files with checksums. The table has the other changes.
The shipper's caches of keys follow `memory_bytes`, and no longer keep one reserve that is larger than they are.
Last, `restrainCollector` does what Go's bound is for: it leaves a tenth of the limit for garbage above what is live, even if that passes the limit.

**Measured.** The edges were pinned to one core each of a shared AMD EPYC VM, with 756 services and senders that retry. They took 126,000 spans/s throughout, and were offered 756,000 for three minutes.
One edge kept its files in memory. Each column is one run. The last ran beside a full test suite on the other cores.

| | 732badbd | Now | Now, without `restrainCollector` |
|---|---|---|---|
| Thousands of spans/s taken, in each minute of the flood | 606, 352, 177 | 600, 453, 405 | 604, 460, 296 |
| And in the three minutes after it, when 126 are offered | 27, 113, 72 | 212, 127, 126 | 212, 126, 126 |
| Longest commit | 176 s | 52 s | 81 s |
| Worst data age | 350 s | 167 s | 183 s |
| Push-back after the flood | Until the load stopped | 26 s | 29 s |
| The leader's collector, in its worst minute | 37 s | 8 s | 8 s |
| Most resident | 2,159 MiB | 1,929 MiB | 1,820 MiB |
| `tracefold check` | Fails on data age, and on 3,342 missing calls | Passes, on 126 million spans | Not run |

So the stall ends without any change to Go's limit. The bound on the collector came into play briefly, on every edge. One run each cannot show how much of the difference between the last two columns is due to it.

**Cost.** In a minute at 126,000 spans/s, scratch files took under 0.1% of the edges' CPU. In the flood they took under 1 s a minute on the leader, and their bytes count against the disk budget.
In one of the two runs, the window before the flood lost attribute counts, which it had not in one run of 732badbd. It is sealed 20 s into the flood, and its logs were near their limit in both.

**Considered.**

| Option | Why not |
|---|---|
| Raise Go's limit | It ends the stall, but edges reached 4.3 GB |
| Lower the priority of the collector's threads | A collection costs the same at any priority, and the merge cannot allocate until it ends. The fault is how many there are |
| Write every chunk to the disk | It costs each span something in ordinary minutes, for memory that is then not short. Giving `scratch` no memory would do it |
| Have owners store their own slots, and commit a manifest | That is the real cure for the leader's share, and changes the spool and the link. It can use the same scratch files |
| Let scratch files use the disk's reserve | They go only at a commit, which needs that reserve. So a node that is short of disk keeps its data in memory, as before |

**Wrong at first.** The first run after the fix looked better than it was: it took so many more spans that its segments reached the test's own limit on disk, which stopped the senders a minute early. Both builds were run again with more room.

**What is left.** Intake still outranks the merge, which got 7 to 10 s of each flooded minute. Admission acts a window late, so the first window had 45 million spans, and nearly every service was flagged.
Fingerprints, the memory for joins and the dictionaries are still all in memory, and the live heap still came within a tenth of the limit. Floods of over three minutes were not run.

**Tests.** `TestWhatWaitsForACommitGoesToTheDisk` in `test/sim`, with a disk that works, that cannot be written and that cannot be read back. `TestTheTracesThatOutlastAPeakDoNotKeepItsMemory` in `internal/edge/shard`,
`TestTheCollectorHasRoomWhileTheWholeLimitIsLive` in `internal/node`, and those of `internal/base/scratch`. No test in the suite floods real processes.
