# A death at full load, and a slower edge

## The problem

In [the third run on separate machines](where-the-time-goes.md), five 2-core edges carried 500,000 spans/s until their leader was killed 2 s before a seal. Data was then 212 and 239 s old, against a target of 130.
Two edges replayed for 38 s while two waited, the merge took 36 s, and three edges took 33 s more to encode. In the fourth run, five regions fell behind because one edge of five was slower.

**The changes below meet 130 s on one fast machine, but so did the code before them. The run that missed has not been repeated here.**

## What a replay and a merge cost

One cold window of the reference workload, with 30 million spans and no profiles, went through five writers and into shards of each size. The times are of threads, on a busy Xeon at 2.8 GHz, from one run.

| A shard's partitions | 51 | 26 | 13 |
|---|---|---|---|
| CPU-s, from slices to chunks | 21.2 | 13.4 | 8.8 |

So a new tenure costs about 4.6 s whatever its size, and 0.32 s for each partition. The merge of that window took 48 to 52 CPU-s, with five, six or eight shards.

## Merged slots wait on the disk

An edge that was over its memory budget dropped its merged slots if their estimate passed 5% of it, which is 141 MB at 4 GiB. The plan then needed them all merged again.

| The 64 slots of that window, after their offers | MB | On one edge of four |
|---|---|---|
| The estimate | 1,628 | 407 |
| What was live | 508 | 127 |
| Of that, encoded trees and keys | 356 | 89 |
| The estimate now, and with those on the disk | 559; 203 | 140; 51 |

The estimate counted all encoded bytes four times, which is right for names and values but not for trees and keys. So at this load any edge that passed its budget dropped its slots, to free 127 MB of nearly 3 GB.
Encoding all slots takes 0.14 CPU-s if they were kept, and 49 if they were not. That fits the 33 s, but **we never saw it happen in a process**: no edge of the runs below dropped a slot, and nor did one with 1,400 MiB at 150,000 spans/s.

Trees and keys now go to scratch files when the edge is short. To write them always would cost every window 70 MB of writes on each edge.
A slot is still dropped if the disk has no room, or if the rest of the slots is too much, as with [15,000 services on one edge](memory-budget.md). That rest is a graph of small objects with no encoding, and the bound on memory comes first.

## All share the replay

| For one death among five, by the costs above | The longest replay | All replays | An edge's partitions afterwards |
|---|---|---|---|
| Two edges replay | 13.4 s | 27 s | 51 or 77 |
| **All four do** | 8.8 s | 35 s | 64 |

The fixed cost grows with the writers, so regions of over eight edges keep the old rule. So does a second death before the partitions are evened out, which would otherwise give every edge a third tenure.

The larger cost came later. Two commits after the death the leader evened the tenures out, so all four edges began again, and each replayed about 45 s of 64 partitions with cold tables. That is about 20 s each by the same costs, or more than the death took.
With even shares it gains only the small tenures' fixed cost, so they now stay until the edge returns or is removed. If it returns, it gets exactly those partitions, and no other shard starts again.

We first let any even shares stay. `TestLateSpansThatAwaitTheirFingerprintsLeaveRoomForNewOnes` then failed: three of its six edges die, and its late spans no longer had to wait, probably because the shard that had seen their trace was never replaced.
The rule is now only for one edge away and at least four left, where the added tenures are small. The test is unchanged.

`go run ./bench death --seed 70411` took turns on an otherwise idle 32-vCPU AMD EPYC VM, with five edges on two cores each. All six runs passed `check`, and flagged nothing.

| By run | Before | With all three changes |
|---|---|---|
| Until all shards had sealed, under the new leader, s | 11; 14; 14 | **19**; 8; 9 |
| Worst data age, s | 124.6; 128.4; 129.5 | **139.5**; 121.3; 118.8 |
| Acknowledgement p99 of the median second, in the minute of the death, ms | 48; 76; 51 | 107; 42; 45 |
| The same of the worst second | 410; 375; 728 | 602; 314; 275 |
| CPU-s that the host withheld | 49; 22; 24 | **668**; 2; 2 |

The host withheld less in the two good runs than in the old ones, so some of their gain may be the host's. No slot was merged twice in any run, so the rest is the shared replay's.
In one more pair, at 150,000 spans/s with both regions on the same cores of a busy machine, it gained nothing: the shards sealed in 16 s before and 18 s after. Four replays need more CPU than two, so sharing helps only where the other edges have some to spare.

## A slower edge is excused from the merge

| Option | Verdict |
|---|---|
| Partitions by measured speed | Not built. A tenure cannot shrink, so the slow edge would first have to replay all that it keeps, just when it is behind, and so would each edge that takes some. Every change of speed would cost that again |
| Slots by measured speed | Owners take slots as they become free, so a slow one has fewer already. But it works on them for as long as the others do, and its shard waits meanwhile |
| **No slots for an edge whose shards are 5 s behind most** | It moves no state, and is decided anew for each window. The edge's shards get the 14 to 22 s of each minute that a merge takes. The others merge for a quarter longer |

Lag that a replay made does not count, or the last edge to finish a replay would lengthen the very merge that is late.

**Its gain is not measured.** Three pairs of regions, of five 1-core edges at 75,000 spans/s, had one edge left 75, 68 and 59% of the others' time. In five of the six regions no shard sealed over 4 s late, so the rule had nothing to do.
In the sixth, other work on the machine seems to have taken a further third of the slow edge's core, which left it less than intake and its shard need. It was excused from every merge and still fell a minute behind, and the region pushed back.
So this helps only an edge that can keep up without the merge. In a region of under six, one that cannot still sets the rate.

## The merge's CPU

The target of 1.55 times the last release needs 7% less CPU, and **nothing here comes nearer to it.** The merge is 16% of three edges' profile. Of the merge, counting values is 38%, trees 29% and reading chunks 29%.
No function has over 5%, and the lines that cost most are cache misses in counting. We tried the two cheapest changes, with both builds on one core at the same time:

| CPU-s for that window | Reading chunks | The offers |
|---|---|---|
| As it is | 17.1 | 43.3 |
| The table of values sized by the last slot's, and the last resource remembered | 16.8 | 43.4 |

That is half a percent of the merge, so they were not kept. In a region of five, the next thing to try is the slices: over a quarter of the bytes that an edge allocated after a death were for splitting ranges and for the answers of its peers.
