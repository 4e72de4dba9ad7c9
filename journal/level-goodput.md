# Keeping goodput level, and what the drills found

This follows [one controller](one-controller.md). **Overload is still not flat:** ten minutes at four times the load end about a quarter below their second minute. The reasons that are left are under [where it stands](#where-it-stands).

Edges had one core and 2 GiB each, pinned to cores that nothing else used, on a 32-vCPU AMD EPYC VM. The senders and the center shared 17 other cores, at a load average of 100 to 230.
The machine ran short of memory in three floods of three edges, and we stopped each after three minutes. So most floods here are of **one edge**, with 500 services, a link of 8 Mbit/s and 700 requests in flight for each sender.
Each figure is from one run. Other work made a span about an eighth cheaper meanwhile, so compare the shape of two runs and not their level.

## The problem

| Thousands of spans a second | Steady, and the cores' use | Four times that, by minute |
|---|---|---|
| Three edges, senders that retry | 330, 66 to 75% | 497, 431, 346; and 595, 475 |
| One edge, likewise | 160, 69% | 289, 257, 228, 171, 146, 137 |
| One edge, four times the profiles too, senders that give up | 160, 67% | 228, 125, 84, 65, 61, 69 |

We had put all of that down to retries that age. A line for each of the controller's decisions, and each sender's own rate, showed three other causes.

## The limit swung tenfold

The limit was the share of a core that the shards had had in the last 8 s, divided by what a byte costs them. On one core that share is what intake leaves, so it is 9% after a high limit and 68% after a low one.
The limit went between 3 and 31 MB/s, every 15 s.

The controller now counts intake's own cost. That is the CPU time of the rest of the process, as far as the shards lost it, for each byte that came in the last minute.
The limit is then the rate at which both fit, which does not depend on the present rate. What other programs take of the core still lowers it at once.

By itself that kept the limit between 10 and 15 MB/s after the first half minute. The minutes took 271, 218, 167, 162, 202 and 172 thousand, so the worst rose from 137.
In `TestAFloodIsTakenEvenlyThoughIntakeSharesTheCore`, 5 s took 0.31 of the capacity without it, and none takes under 0.6 now.

| Tried with it | Outcome |
|---|---|
| Take everything that the shards lose of their core for intake's cost, which needs no new measurement | Not built. On a starved machine the limit would fall by only 8% a minute |
| Fill a short backlog more slowly if merges are long | A minute of that test took 1.07 of the capacity. Undone |
| A backlog that a replay has left starts a limit only if it grows, or makes a commit overdue | Kept. Not measured by itself |
| The same for a backlog that a limit has left | **That was a bug.** A new quota lets some seconds pass before it refuses, so the limit took its own backlog for settled and ended. Three edges took 902,000 a second in a flood's first minute |
| A commit is overdue 70 s after its seal, merge included. It was 40 s of backlog, whatever the merge | Kept. Push-back in [D15](bugs/D15-kills-in-turn.md)'s test ended a minute sooner, together with the two rows above |

## The quota was unfair

**New connections starved** ([D78](bugs/D78-new-connection-starves.md)). That also drove the senders minutes apart, so each model had spans of more windows.

**Profiles were sure of half of the bytes.** That dates from when they were half of the segments. They are now 14%, so a flood of both took all its profiles, at 200 a second, and left spans two fifths of their steady rate.
Each is now sure of the part that it had in the minutes before. The same flood then took 245, 176, 187, 159, 149, 157, 156 and 133 thousand spans a second, from a steady 179, and 40 to 50 profiles, from 50. That run had the other changes too.

## Fragments

A sender that gets a quarter of its requests through stretches the 5 s over which a trace's batches are flushed to 20 s and more. The shard has memory for about 20 s of spans. So over three minutes nearly every visit to a service becomes a fragment.
The merge of 9 million spans then took 13 s, against 6, mostly for counting trees: each operation in each window is a group of its own.

`BenchmarkFloodedWindow`, at 160,000 spans/s taken:

| Given up | Merge, CPU-s | Model, MB |
|---|---|---|
| Half of the requests refused: as before | 6.5 to 7.2 | 22.7 |
| Bands of busy services' trees | 6.6 | 18.8 |
| Those trees, counted flat by the slots' owners ([patch](level-goodput.flat-at-the-owner.patch)) | 6.2 | 11.8 |
| Only values, but of every service above the running mean, not the last window's | 6.3 to 6.4 | 20.0 |
| Every trace in four parts: as before | 8.1 | 22.0 |
| **Bands, shared values and real starts of fragments that have lost their keys** | 6.6 | 16.2 |
| Those fragments' trees, counted flat by the owners | 7.8 | 11.4 |

So **flat trees gain no CPU** at the owners either: they must still read each piece and its keys, and a flat cell costs as much as a group's. We kept the bold row. In running edges, merges fell from 11 to 14 s a minute to 7 to 9, and models from 26 to 32 MB to 21 to 25.
The running mean was in that run too. It took the values of 200 services of 500, light ones among them, so we undid it.

## Where it stands

| One edge, from a steady 200,000 spans/s | Thousands of spans a second, by minute | Worst data age | `check` |
|---|---|---|---|
| Four times the spans, senders that retry; an earlier build, whose steady sender made only 179,000 | 285, 212, 264, 188, 191, 193, 214, 173, 172, 162 | 153 s | Passed |
| Twice the spans and profiles, senders that retry | 355, 342, 255, 254, 250, 222, 210, 287, 286, 238 | | Stopped before it had ended |
| Four times both, senders that give up | 339, 243, 207, 170, 214, 214, 179, 211, 228, 180 | 171 s | Passed |

The steady load took 63 to 70% of the core, so these fall further short of the load that takes 80%. No edge passed 1,832 MiB.
Flags outlasted the first and third floods by over two windows. The steady sender had fallen behind with the others, even when it gave requests up, as it has only so many in flight. In the third it was still refused three minutes later.

What a flood still adds, in seconds of an edge's minute: 4 to 7 for looking up late spans in the fingerprints of four windows, 2 for counting values again as the model is past its soft budget, 2 for the shipper's search for parents, 1 to 4 in the collector, and about 3 for reading and refusing requests.
Giving up values saves less than that. We would next key the fingerprints' trace filters by trace and service, as the other fragments of a trace now match in five runs of a file. Then we would drop busy services' values at intake, where they cost most.

**Calls across a cut are still flagged, and not exact.** Nothing here changes the arithmetic of [their keys](one-controller.md#what-goes-first).

## Ten windows at 80%

**Not met.** Three edges took the reference workload with 1,260 services. Two had their disks in memory.

| Spans a second | Cores busy | Outcome |
|---|---|---|
| 460,000 | 76%, rising to 99% in six minutes | It pushed back at its cold start, and again from the fourth minute |
| 437,000, with smaller caches | 67 to 74% for six minutes, then up to 87% | Seven whole windows were clean, and the next three flagged. `check` passed, data was at most 136 s old, and no edge passed 1,828 MiB |
| 188,000 of fleet, on one edge | 67 to 77% | Twelve windows were clean. `check` passed, and data was at most 113 s old |

**Memory still ends the clean capacity on 2 GiB.** The dictionaries of a region's rows, forms and values grow for several minutes, and no account bounds them: what the budget does not explain went from 600 to 975 MB.
Once a collection finds more live than the budget, an owner drops its merged slots and merges them again. That took its merge from 5 s a minute to 11, and the collector from 1 to 5.

For the second run we halved the frames and chunks that such a node keeps in memory, and an owner whose heap is three quarters full no longer fetches chunks ahead. The fingerprints' filters get more room only after some had to be made again.
We did not measure those apart, and the rate differs too. One edge still merged twice in the eighth window. We would next drop only as many merged slots as the excess calls for, and put the dictionaries under the budget.

## A death

A 2-core edge ran its shards and merges [one at a time](no-burst.md). On separate machines it then gave up detail, and refused, with half a core idle. Now every core has a turn while a node is over 5 s behind.

`test/drills/death.py` had four 2-core edges at 500,000 spans/s on quiet cores, with their disks in memory. The senders and the center shared four more. The leader lost power 5 s before a seal.

| | Before, with 3 GiB and no TLS | Now, with 4 GiB | Target |
|---|---|---|---|
| A commit with no fault | 9.2 s | 6.9 to 8.7 s | 8 s |
| The replay, and the merge after it | 14 s, 33 s | 12 s, 16 s | |
| Refused or flagged | It pushed back | Nothing | Nothing |
| Data age | | **145 s**; 122 in the window before | 120 s |
| Acknowledgement p99 at live nodes, over the next minute | | **851 ms** | 250 ms |

Counts were exact. The slow acknowledgements were nearly all in the 4 s in which the shards stored their fingerprints, and mostly at one node. We did not find out whether its cores or its loop device held them up. A follower's death was not run.

On five separate machines only two of four survivors had replayed, for 39 s. They then had half as much again as the others, so the overloaded region moved all partitions twice more. Now four replay, or all of five.
Doing so at every death failed `TestEdgesThatAreKilledInTurnStopNoCommit`, since each further death undoes one of the replays. So it is two again once a node has restarted lately. This was not timed on real nodes, and it costs D15's test over a minute.

## The soak

It ran as first written, on the build before these changes, with its disks in memory and its edges on shared cores. **It failed.**

| | |
|---|---|
| `check` | Passed |
| Data age | At most 122 s through the kills and the overload, and 118 s from the link's return |
| The overload | The disks filled. The steady sender got 0 to 23,000 of its 30,000 spans/s, and gave up nothing |
| Recovery | **Push-back ended 420 s after the link came back** |
| The audit | No wrong answer. **63 requests ended with EOF** ([D80](bugs/D80-new-connection-closed-early.md)), and **one query timed out** after the load, for a reason that we did not find |

Keys and models filled their room after 7 of the cut's 20 minutes, so the sender was 14 minutes behind. Those disks took about 100,000 spans/s at best, which cannot drain that in 180 s. To pass, a region would have to give up keys before it refuses data.

The plan of 32 faults was not run: it needs 16 quiet cores for half an hour.

## Slow and full disks

`test/drills/disks.py` freezes one edge's file system for four fifths of each second, then those of all three, and then has another program fill one and all.
Its first run ended with all three edges dead ([D79](bugs/D79-restart-while-profiled.md)).

With that mended it **passed**, at 100,000 spans/s: the audit found every promise kept, and `check` every span counted once.
With all disks slow, acknowledgement p99 was 1 s and the whole rate was taken. With all full, the region took nothing for 84 s, and its last refusal came 12 s after they had room. Data was at most 133 s old.
A voter on a disk with no free block restarts when etcd next saves a snapshot, and its senders get refused connections until it has room.
