# Setting aside records, and not waiting for the absent

## The problem

A span whose fingerprint file is away can be neither counted nor dropped. The first release owed the whole cut again, every segment of it. Any file can hold any profile, so
with profiles that was every cut for 16 minutes. After a split of a region, 66 segments were owed, and took 15 minutes to come back (see `fault-check.md`).

## Options

| | On disk while a file is away | Why not |
|---|---|---|
| Owe only the ranges that had such a record | All of them, once a few spans of each second are late | It does not bound the disks |
| Count the records unchecked, and mark the window | Nothing | A pause of three nodes would cost exact counts for good |
| Store just those records with the window (**chosen**) | The resends and late spans, about ten times their usual size before compression | One more format |

`recovery-by-replay.md` rejected a file of carried traces for its 420 MB at every seal. This one exists only during a fault of three nodes.

The file holds ordinary frames with every dictionary entry written in place. So the slicer picks a tenure's partitions out of it and the decoder reads it, with no new code, and it follows the frames' versions.
Shards read it on their own, and say so in their result. We first meant the leader to put it in a cut, which needs a rule for each way in which that cut can be replayed or skipped.

Profiles would still all have waited: about 190 MB a minute at the reference workload, by arithmetic. Their fingerprints are 12,600 a window, so they go into etcd as well, at 134 kB. A filter would be a fifth of that,
but each false hit would mark a day of windows. Past 32,768 a window they are set aside like spans.

In the simulation, with all fingerprints away for 8 minutes and resends every minute, the first release held 101 segments on a node where 30 were usual, and showed no profile samples in those windows.
Now no segment or profile waits, and the marks are gone within 180 s of the nodes' return (`TestAbsentFingerprintsKeepNoSegments`).

## Waiting is not slowness

A shard waited 25 s for any range, even if no holder had a lease. It fell 20 cuts behind, its measured speed decayed, and the quota closed the region's intake: after 20 s in the simulation.
And it read its own disk with no deadline, so one hung disk stopped every commit.

Patience now belongs to a node, not to a range. A shard remembers who has been silent and since when, asks those last, and treats its own disk as one more holder. That replaced two special cases
for segments that had failed before. It also no longer asks every node when the holders fail: it asks etcd who holds the segment now.

Time spent on a silent node moves the shard's allowance, as a replay does, for up to 30 cuts. Without that bound a shard that is cut off from one node could fall behind for ever.
Waiting for a commit still counts as slowness, on purpose: nothing else stems intake while merges are too slow.

For hangs that we have not thought of, each shard reports how long it has been at one step, and the leader takes its partitions after 40 s.
It needs four such reports in a row, since a node that was only paused reports the whole pause once.

## How long recovery takes

Shards that can read a multiple *m* of the load clear a backlog of *B* seconds in *B* / (*m* - 1), and the region pushes back until about then. The backlog is the replay, up to 80 s, and all that
senders queued during the outage. We first wrote the test of the 180 s with *m* = 1.5. After a minute without power (*B* = 100 s) push-back ended at 213 s, with the shards never idle; arithmetic gives 205.
With segments away for five minutes it ended at 196 s. We thought that no rule for the quota could do much better, and weakened the test to *m* = 2. But a region need not push back while its backlog shrinks, and the test is [at 1.5 again](quick-recovery.md#the-test-at-15-times).

That test also found a fault of ours. After a power loss a copy's header is one sync behind, so every holder said that it lacked the last range. The old 25 s of patience had hidden that.
Skipping at once marked a day of windows for three minutes. A holder now scans such a copy before it answers.
