# Where the time goes, at full size

## The question, written before the first run

Twelve regions of 500,000 spans/s need about 120 cores for their edges, 28 for the center and 50 for the senders, so one machine of 32 cannot run the main job.
At that size, with a real network between the machines, how long does a span take to show, in which phase, and do the machines compute or wait?
The answer decides what we speed up next.

The smallest cluster that answers it is the one that the sizing calls for: five 2-core edges and one sender for each region, and seven 4-core center nodes.
The load lasts seven minutes, with no faults and no operators. `bench/where` makes the table.

## The first run, at 0ba55174

This is before blocks, regions' owners and the tier that only counts. The workload was the reference, with seed 31107, over TLS. There were 80 VMs with 221 cores, of AMD EPYC (Zen 4).
Regions reached the center over 20 Mbit/s with a round trip of 150 ms. All traffic went through tunnels that use the machines' own cores, and the hosts withheld a tenth of the edges' time.
The table covers the first four whole windows of all twelve regions. It is one run.

**A span took 152 s to show in the median window, and 194 s in the worst. The limit is 97 s.** The regions took 5.36 million spans/s of the 6 million that they were offered, and all twelve pushed back.

| | Measured | The limit | How the limit was counted |
|---|---|---|---|
| Data age | 152 s; 194 at worst | 97 s | The window and the grace are 80 s. The kernels in the roofline take 1.5 CPU-s at a seal, or 0.2 s on ten cores. A model of 39.6 MB takes 15.8 s on the link, and TCP and TLS add 0.8 |
| Of that, after the seal | 72 s; 114 at worst | 17 s | |
| The edges' CPU, a span | 10,048 ns | 2,260 ns | Working kernels that keep none of the promises under faults, and take no TLS from senders. Counting only the work at the hardware's unit prices gives 640 |
| Bytes that edges receive, a span | 507 | about 340 | The senders' 126 bytes, a record of 61 bytes to two holders and one shard, and 30 bytes of it to a slot's owner |
| An acknowledgement | p50 61 ms. p99 1.1 s in a sender's median second, and over 8 s in a tenth of its seconds | about 5 ms | Two round trips of 2 ms, and a sync. Retries after push-back are included in what we measured |

| Machines | The node's CPU, ns a span | Bytes received a span | Median and busiest machine | Peak memory, MiB | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 of role edge | 10048 | 507 | 72%, 90% | 3561 | 35% | 10% | 18% | 1% | 10% | 26% |
| 7 of role center | 1413 | 24 | 38%, 53% | 9382 | 22% | 5% | 5% | 0% | 6% | 63% |

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 240 | 82.3, 86.9, 101.8 | 2.3, 6.9, 21.8 | 44% | 9% | 17% | 1% | 14% | 15% |
| Owners merge their slots | 240 | 99.8, 109.4, 119.4 | 14.5, 18.5, 24.1 | 45% | 10% | 20% | 1% | 10% | 14% |
| Owners encode them | 240 | 104.7, 116.0, 125.1 | 2.9, 4.6, 18.3 | 34% | 12% | 20% | 1% | 10% | 22% |
| The leader checks and commits | 48 | 124.2, 138.0, 148.2 | 16.2, 22.3, 31.5 | 37% | 15% | 24% | 1% | 10% | 12% |
| The model crosses, and a center node prepares it | 48 | 144.0, 167.7, 192.5 | 19.5, 48.3, 71.4 | 55% | 8% | 7% | 0% | 7% | 23% |
| That node applies it | 48 | 151.6, 177.7, 194.4 | 1.9, 26.4, 48.4 | 60% | 10% | 10% | 0% | 6% | 13% |

| The slowest tenth of parts | Most often on | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Shards seal | r8-edge-1 (4), r5-edge-2 (3), r10-edge-3 (2), r7-edge-4 (2), r7-edge-5 (2) | 35% | 11% | 16% | 1% | 30% | 8% |
| Owners merge their slots | r11-edge-1 (2), r6-edge-4 (2), r7-edge-2 (2), r7-edge-5 (2), r9-edge-4 (2) | 39% | 11% | 18% | 1% | 18% | 12% |
| Owners encode them | r11-edge-2 (2), r11-edge-4 (2), r1-edge-4 (1), r10-edge-3 (1), r11-edge-1 (1) | 34% | 12% | 18% | 1% | 15% | 19% |
| The leader checks and commits | r10-edge-5 (1), r11-edge-5 (1), r4-edge-1 (1), r7-edge-3 (1) | 36% | 14% | 20% | 1% | 16% | 13% |
| The model crosses, and a center node prepares it | center-1 (4) | 55% | 10% | 8% | 0% | 17% | 10% |
| That node applies it | center-1 (2), center-3 (1), center-5 (1) | 65% | 11% | 8% | 0% | 7% | 8% |

A *part* is one machine's share of one phase of one window. The shares of time are those of whole machines, by `/proc/stat`, from the start of a part until it ended or 90% of all parts had.
So they include intake, which goes on beside every phase. Of the edges' time in system calls, about half was for disks and 40% for sockets, by the CPU profiles of twenty edges.

I first read that column of bytes as what the machines sent. The tool took the busiest interface, which was loopback, and the tunnels pass all that they receive through that. It now leaves loopback out.

### Why the last were last

| Phase | The tail, from 90% to the last | Cause |
|---|---|---|
| Shards seal | 15 s | A slower machine. The hosts withheld 30% of the slowest tenth's time, against 14% for all. Those shards were behind the log when the seal came |
| Merging | 10 s | The same machines, and waiting for others: it cannot begin until the last shard has sealed. A node's share is 7 CPU-s, and takes 14.5 s, since intake and the tunnels have the rest of its two cores |
| The commit | 10 s | More work, on one machine. **The leader alone receives, writes and sends the span index of 327 MB, while four others wait.** This was the longest phase in the region, at 16 s. With all edges on one machine it had taken about 2 s, which hid it |
| Crossing and applying | 25 s | More work and a slower machine. A model takes 38 CPU-s at the center, with its copies and joins. One node had 17% withheld, and two regions, and took up to 60 s for each. Reads of models from it then timed out. The center as a whole was 63% idle |

### What follows

1. Have each slot's owner store its own keys, so that the commit is not one machine's work.
2. The edges were 72% busy, with 28 points of that in the kernel and the tunnels. Send and write fewer bytes, and then compute less.
3. The center waits more than it works, but all regions arrive within the same 20 s. Make a model cheaper to apply.
4. One slow machine in five set each region's rate, so spare it.

### What was checked

In the ten regions whose last windows were applied when we listed them, the center had exactly the spans that were acknowledged: 1.68 billion. The other two were still being applied.
`check` did not finish, by my mistake: I ran it across the slow link, where it takes over a minute for each window.

## The second question, written before the second run

Owners now store their keys, a flood is only counted, a slow node is spared, and a commit outlasts restarts. Each was tested on one machine that other work kept busy, where no core was a node's own, and no region had over 24 edges.
What gives first when each is pushed on separate machines? Five regions run side by side, for twelve minutes:

| Region | Edges | Load |
|---|---|---|
| r1 | Five of 2 cores | 500,000 spans/s of fleet, with planted failures. The leader is killed just before a seal |
| r2, r3 | Three of 1 core | About their capacity, and then four times that by senders that retry, or twice that by senders that give up |
| r4 | Six of 1 core | About 60% of their capacity. One is left a third of its time |
| r5 | 83 of 1 core | 1.5 million spans/s. Then one edge restarts every 3 s |

## The second run, at 4e15c417

There were 111 VMs with 182 cores, and a center of three 8-core nodes, 150 ms away. Tunnels took 21 to 26% of the edges' cores, and the hosts withheld 8 to 16%. **Two of the new designs failed here, though they had passed on one machine.**

| Region | What happened | Target |
|---|---|---|
| r1, five edges with fleet | The leader's part after the merge fell from 16 s to 7 and 9. But the merge took 23 s, against 14.5. The workload was heavier, the owners now store keys during it, and the machines were 93% busy then. The region pushed back in most minutes, and data was 140 and 148 s old. It then began to count traces, reached 100% of them, and stayed there, with data up to 241 s old. It took all 500,000 spans/s in the end | Unflagged, and 120 s |
| r1's alerts | 19 of 20 planted failures were seen within 15 s, with a median of 9.9 s. While the leader was killed, all 20 were seen within 30 s, and the slowest after 21 | Met |
| r2, offered 360,000 spans/s after 90,000 | **It took 33,000 to 85,000 in each minute of the flood, which is less than before it.** Data was up to 207 s old | 135,000, and 150 s |
| r3, offered 260,000 after 130,000 | 130,000 was already past its capacity. A merge was starved for 92 s, and data was 212 s old. It took 42,000 to 156,000 in the flood | |
| r4, six edges | It took 160,000 spans/s unflagged for eleven windows, with data 104 to 117 s old. No edge was slowed, because `bench throttle` tried to build the product on a machine without its source | Not tested |
| r5, 83 edges | It took 1.5 million spans/s for five minutes, at 20,027 ns a span, with data 167 to 187 s old. In 33 services the values shared within a trace were flagged | Unflagged |
| r5's restarts | **It stopped for good.** Nothing was committed in the twelve minutes from the first restart until we gave the cluster back | A commit in every window |

In r5, about four edges were down at a time, and the first of them were the voters. Each edge left a checkpoint. The leader answers for those, so it fetched them all at once, whole, and from several holders each. Its heap had up to 1.7 GB of them, on a node of 2 GiB.
It lost its lease, and the next leader did the same: there were 44 of them. The simulation has no real memory, and the runs on one machine had small checkpoints.

Counts, errors and percentiles passed `check` in r2, r3 and r4, through the tier too. It had not finished in r1, and could not run in r5.
It found calls from other regions missing in r4. That was my set-up: a load that is named r4 assumes that r1 to r3 send its callers, and they had other seeds.

## The third question, written before the third run

Checkpoints are now read a little at a time and by all edges, the limit goes by cost, and a backlog cuts intake sooner. Does the region of 83 now recover from the same restarts, and does a flood now raise goodput?
The run is the same, but the small regions begin at 75,000 spans/s, which should be within their capacity. A sixth region has five 2-core edges and the reference workload, to compare with the first run.

## The third run, at 087d30c5

There were 117 VMs with 200 cores. Tunnels took 22 to 28% of the edges' cores, and the hosts withheld 5 to 15%, which is less than in the first run in the regions of five.

| Region | What happened | Target |
|---|---|---|
| Five edges, reference | Six windows at 496,000 spans/s were unflagged, with data 110 to 121 s old, at 7,410 ns a span. **A commit ended 18 s after the seal, where the first run's median was 44.** Shards took 0.2 s to seal, the merge 13.4 and the leader 3.6 | Met, but for 1 s |
| Five edges, fleet | The same at 500,000, with 114 to 122 s and 8,085 ns | Missed by 2 s |
| The leader killed 2 s before a seal, in both | **Data was 212 and 239 s old,** and stayed over 180 s for four windows. The regions then pushed back, and only counted traces until the load ended. In the first minute, the median second's acknowledgement p99 was 140 and 184 ms | 130 s, and nothing flagged |
| Three edges at 75,000, then twice that by senders that give up | It took 119,000 to 150,000 in each minute, which is 1.6 to 2.0 times. Data was **194 and 161 s** old in the first two windows, and 92 to 135 s afterwards. The second window after the flood was still flagged | 1.5 times, and 150 s |
| Likewise four times, by senders that retry | **It took 40,000 to 99,000,** and data was up to 253 s old. Of 20 failures that were planted during the flood, all were seen within 15 s | The same |
| Six edges at 130,000, of which one was left a third of its time | It was spared after 6 s, and taken back a minute after it was well. No request was given up and nothing was flagged, with data 98 to 106 s old | Met |
| 83 edges at 1.5 million | **It only counted 78 to 98% of its traces from the start,** because the worst estimate of one edge decided for all ([D560](bugs/D560-an-estimate-alone-costs-detail.md)). The second run had kept them all | Unflagged |
| Their restarts | It committed nothing for five minutes, and then recovered by itself: all windows were applied six minutes after the last restart. No heap passed 1.6 GB. On the way, 69 edges lost their leases at once | A commit in every window |

**After the leader's death,** two edges took 38 s to replay its partitions, and the four that were left took 36 s to merge. Three of them then needed 33 s more to encode, where that usually takes under one. They had probably dropped their merged slots for lack of memory, and merged them again.
Four such machines have no time to spare at this load, so the backlog stayed.

**In the flood of four times,** the edges were 91% busy, with 38 points of that in the kernel and the tunnels. They refused 600 requests a second, each of which had already crossed the network and TLS. I did not get a profile, since a flooded edge closes connections that are silent.
So I cannot say how much of the rest went to refusing, and how much to 840 profiles a second. 75,000 spans/s was not shown to be the clean capacity either: it held for three windows, not ten.

The totals at the center equalled what was acknowledged in both regions of five and in that of six, which also passed `check`. The flood of two times passed all of it but data age.
In that of four times, `check` objected to the planted services, which its records lack, and its second attempt had not finished when we gave the cluster back.
**In the region of 83, the center lacked 21,320 of 511 million acknowledged spans,** and every window said that data may be on nodes that were away ([D561](bugs/D561-segments-in-doubt-after-restarts.md)).

## The fourth question, written before the fourth run

The center now has owners, blocks and running sums, and a commit is shorter. With the first run's machines and load, where does the time go now? After four windows, 50 operators join for three minutes.

## The fourth run, at 250619d9

The machines, the load and its seed were those of the first run. The hosts withheld 5% of the edges' time, against 10% then, so some of each gain is the machines'. The table covers the first four whole windows, before the operators began.

**A span took 134 s to show in the median window, where it took 152, and the limit is 97. The worst took 299 s, where it took 194.** The regions took 5.84 million spans/s, where they took 5.36.
Seven of them were never flagged and refused nothing. The other five fell behind, and four of those only counted some traces.

| | First run | Now | The limit |
|---|---|---|---|
| From the seal to the commit, median | 44 s | 21 s | 0.2 s |
| From the commit until it shows, between the medians | 27 s | 32 s | 16.6 s |
| The edges' CPU, a span | 10,048 ns | 8,419 ns | 2,260 ns |
| An acknowledgement in a sender's median second, p50 and p99 | 61 and 1,080 ms | 33 and 106 ms | about 5 ms |

| Machines | The node's CPU, ns a span | Bytes sent a span | Median and busiest machine | Peak memory, MiB | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 of role edge | 8419 | 289 | 62%, 91% | 3591 | 31% | 10% | 19% | 1% | 5% | 34% |
| 7 of role center | 1649 | 24 | 43%, 52% | 10802 | 28% | 6% | 6% | 0% | 4% | 55% |

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 240 | 80.7, 91.4, 161.2 | 0.7, 11.4, 81.2 | 39% | 10% | 19% | 1% | 8% | 23% |
| Owners merge their slots | 240 | 95.6, 143.6, 187.4 | 13.7, 22.1, 31.7 | 42% | 14% | 24% | 1% | 7% | 12% |
| Owners encode them | 240 | 97.1, 145.7, 187.8 | 0.5, 1.2, 3.2 | 38% | 14% | 21% | 1% | 5% | 21% |
| The leader checks and commits | 48 | 101.2, 157.0, 190.9 | 3.9, 9.1, 14.5 | 43% | 16% | 21% | 1% | 6% | 13% |
| The model crosses, and a center node prepares it | 48 | 131.0, 206.0, 295.7 | 26.7, 44.8, 136.9 | 61% | 10% | 9% | 0% | 5% | 16% |
| That node applies it | 48 | 133.5, 208.1, 298.7 | 2.1, 3.7, 5.3 | 27% | 14% | 18% | 1% | 9% | 32% |

| The slowest tenth of parts | Most often on | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Shards seal | r11-edge-1 (3), r9-edge-1 (3), r10-edge-3 (2), r12-edge-1 (2), r9-edge-2 (2) | 30% | 10% | 18% | 1% | 18% | 23% |
| Owners merge their slots | r10-edge-3 (2), r11-edge-1 (2), r12-edge-1 (2), r12-edge-2 (2), r12-edge-3 (2) | 37% | 15% | 23% | 1% | 14% | 9% |
| Owners encode them | r12-edge-4 (3), r12-edge-3 (2), r12-edge-5 (2), r3-edge-1 (2), r10-edge-2 (1) | 33% | 17% | 21% | 1% | 8% | 21% |
| The leader checks and commits | r10-edge-2 (2), r11-edge-3 (1), r12-edge-1 (1) | 48% | 14% | 22% | 1% | 9% | 6% |
| The model crosses, and a center node prepares it | center-2 (3), center-5 (1) | 62% | 10% | 12% | 0% | 7% | 9% |
| That node applies it | center-2 (2), center-1 (1), center-5 (1) | 47% | 9% | 14% | 0% | 15% | 16% |

### Why the last were last

- **Sealing has the region's long tail, of 70 s.** In five regions one edge fell behind the log. The hosts withheld 18% of the slowest tenth's time, against 8% for all, and the other machines waited: 23% of that time was idle.
  A region of five spares nobody, and a moderately slow edge keeps its full share of partitions. The new limit also seems to let a lag grow further than the old one did before it refuses, which buys throughput with age.
- **The center is now the longest phase,** at 27 s for a model that crosses in 17, and with a tail of 90 s. Its machines are 84% busy then, and 45% on average, since all regions arrive together and most nodes have two.

### With 50 operators

**The center did not keep up.** Its machines were 95% busy, data grew to over 400 s old, and two regions were still behind over four minutes after the load had ended. Both were delivering to one node, which had a third region too.

| The operators' 3 minutes, p50 and p99 | Measured | Target |
|---|---|---|
| One service | 258 ms; 3.2 s | 100 ms |
| The same over a week or a year, with nine minutes stored | 132 ms; 4.3 s | 1 s |
| 20 traces | 816 ms; 28 s | 500 ms |
| All services | 413 ms; 116 s | 500 ms |
| A rule over the whole service graph, which is one of those | 21 s; 31 s, and 30 of 72 failed | |

After the load had stopped, six of the nodes still spent a quarter of their CPU on the overview that they keep ready. Traffic had fallen for every service in every region, and each pair of changes was compared by building and looking up 144 pairs of names.
Each change now has one search of the graph. In `BenchmarkLeadsAmongManyChanges` that took 1,260 and 1,098 ms before, and 361 and 433 after, for the same pairs. It is still quadratic, and was not run on the machines again.

In the ten regions that had caught up, the center had exactly the 2.43 billion spans that were acknowledged. `check` was not run.

### What stood in the way then

| Gap | The measurement that shows it | What to try |
|---|---|---|
| The center's CPU | A model takes 48 CPU-s with its copies, joins and blocks, against 8 for decoding it. Arranging values was 29% of the busiest node | Show counts and percentiles before the query index is made. Give applying priority over queries, and keep a region's deliveries at its owner |
| One slower edge in five | The seal's tail of 70 s, with the others idle | Give partitions by each edge's measured speed |
| The merge | 14 s, for about 7 CPU-s a node, on machines that are 88% busy then and 66% on average | Merge most chunks before the seal |
| A death at full load | 38 s of replay, and slots that were probably merged twice | Keep merged slots on disk when memory is short |
| The edges' CPU | [A flat profile](what-an-edge-still-costs.md), at 3.7 times the kernels | |

## The fifth question, written before the fifth run

Why were spans still uncounted after 83 edges had restarted in turn (D561), and why did nothing commit meanwhile? On one machine, 24 edges go through the same restarts with every window committed.
This run repeats the restarts at 1.5 million spans/s, and keeps each edge's log, metrics and status until the totals have been compared. It is also the first with the fix of D560.

Beside it, five 2-core edges take 500,000 spans/s of fleet and get two faults that processes on one machine cannot have: a stepped clock and a slow disk. Does data stay under 180 s old? The center has three 4-core nodes.

## The fifth run, at c4dd60a3

There were 95 VMs with 125 cores.

| Region | What happened |
|---|---|
| Five edges, fleet | Eight windows were unflagged, with data 113 to 126 s old, and a clock that was five minutes ahead for two of them changed nothing. Then one disk had 10 MiB/s and 100 operations a second for two minutes. Data was 131, 137, 143, 170 and 140 s old, and the region pushed back for 4 s. **`check` passed** on all 389 million spans, and took five minutes |
| 83 edges, before any fault | **It still only counted 56 to 100% of its spans,** while the edges' processes were 26% busy. So the fix of D560 was a wrong guess, or not all of it. Half of a shard's time went to the definitions of 83 writers' dictionaries, which counting does not lessen |
| Their restarts | Nothing was committed for six minutes, and everything was refused for five. Shards fell 290 s behind, and 65 edges lost their leases |
| Afterwards | Four minutes after the last restart, 36 segments were in doubt and 96,437 spans were missing. **Three minutes later the center had exactly the 485,882,537 that were acknowledged,** and the marks had gone. So D561 is a delay, and not a loss |

## The sixth question, written before the sixth run

An edge of a large region now lowers the share of whole traces only once it really lags. That was fixed in a model of the pace, as the wrong guess before it was. Do 83 edges now keep every trace at 1.5 million spans/s?
And what gives first at 5 million, which has never been run?

## The sixth run, at 446be8e7

There were 94 VMs with 155 cores.

**At 1.5 million spans/s every trace was now whole, but the region fell behind.** Its merges took 28, 39 and 61 s, and data was 153, 162 and 196 s old. Models had 69 MB, and 12 to 31 services gave up attributes.
The median edge worked for 5 s on its one slot, and the slowest for 24 and then 48. The same few edges were last each time, and some of them logged that nearly all of their 2 GiB was in use.

**5 million spans/s was not carried.** It began while the region was already behind, with another topology. The region took about 70 million spans in each of two windows, only counted them, and refused the rest. Data was up to 314 s old.

## The seventh question, written before the seventh run

Sessions now outlast a stall of etcd, voters and the leader get no partitions in a large region, and an edge that is stopped stores its part. Does the region of 83 now commit through its restarts, and what fills the memory of its slowest edges? It is the sixth run's machines, with empty disks.

## The seventh run, at 286deec3

No edge lost its lease, and 94 segments were skipped where 1,703 had been. **But the region was behind before the first restart:** its merges took 24, 41 and 72 s. Edges had 1.05 GB of live heap on average, and a third of that was the dictionaries of the other edges' records.
During the restarts it committed two windows, at ages of 244 and 397 s, and refused data. Twelve edges stayed down, because my script started them while the old process still held its sockets, and three of the five voters were down at once. We gave the machines back without comparing totals.

## The eighth question, written before the eighth run

The center now applies models before it answers queries, and all edges share a dead one's replay. Does it keep up with the whole of the fleet's job: twelve regions, a bucket, 50 operators, searches and a rule on the live counts, while two edges die, a link is cut and a center node is killed?
The machines are those of the fourth run, and two more for the bucket and the operators.

## The eighth run, at 92924185

There were 81 VMs with 200 cores. The hosts withheld 14% of the edges' time, against 5% in the fourth run, and eleven of the twelve senders fell minutes behind on their four cores. So the regions got 4.4 million spans/s, many of them late, which makes joins dearer. It is not a fair run of the target, but it showed two bugs.

- **When a center node was killed, all its regions went to the next node.** That one then had five, and finished no delivery for four minutes, while another was 65% idle. The killed node was back after a minute, and got none of them. Data was up to 649 s old, and four regions were still behind when we stopped.
- **A rule on the live counts saw none of 20 failures within 15 s** ([D800](bugs/D800-live-rules-wait-behind-other-queries.md)).

Before the kill, regions did stay at their owners. With 50 operators, data rose from 113–190 s to 145–260 s in three minutes, and the machines were over 90% busy. Of 120 searches, 110 found their order, and the others said that they were not complete. `check` had not finished when we gave the machines back.

## The ninth question, written before the ninth run

This run gives the manual its figures, so it asks all three questions of the fleet, with every count checked.

1. Do five 2-core edges hold 500,000 spans/s of fleet for 20 windows, through a stepped clock, the leader's loss of power and a slow disk, and in a flood of four times? Three such regions take one part each, since `check` needs half as long again as the load.
2. Do 83 one-core edges carry 1.5 million spans/s through a rolling restart, and then 5 million? They fell behind twice with full heaps at the default of 2 GiB, so they now get 3. Each restarts once the last is ready, as the guide says.
3. The eighth question again, with its two bugs fixed and six cores for each sender.

## The tenth question, written during the ninth run

Five 2-core edges had no room for a slow machine or a death. The sizing guide needs a size that has. Do five 4-core edges keep 500,000 spans/s of fleet fresh and unflagged while the leader loses power?

## The ninth run, at 4eb344d4

There were 196 VMs with 445 cores, in two installations. [Performance](../docs/reference/performance.md#separate-machines) has the results. Asking all three questions at once saved time, and was probably a mistake: the hosts withheld 10 to 11%, against 4 and 5% in the fifth and fourth runs, and up to 43% of single machines.
So this run cannot say whether the changes since the fifth helped or hurt. On one quiet machine an edge's CPU and data age [did not change](what-an-edge-still-costs.md#again-at-875888ba).

This is the table of the twelve regions' first three whole windows, the last of which met the operators. One center node's samples could not be fetched. The limit is still 97 s.

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 180 | 81.2, 92.7, 122.4 | 1.2, 12.7, 42.4 | 39% | 10% | 18% | 1% | 19% | 13% |
| Owners merge their slots | 164 | 104.3, 127.3, 153.0 | 17.5, 25.5, 33.7 | 42% | 12% | 24% | 1% | 11% | 10% |
| Owners encode them | 164 | 106.6, 128.4, 154.8 | 0.8, 1.5, 2.2 | 37% | 12% | 22% | 1% | 9% | 18% |
| The leader checks and commits | 36 | 113.4, 142.1, 160.4 | 6.1, 10.9, 14.4 | 41% | 14% | 23% | 1% | 12% | 9% |
| The model crosses, and a center node prepares it | 30 | 150.4, 214.4, 250.5 | 37.8, 91.1, 115.4 | 56% | 10% | 12% | 0% | 9% | 13% |
| That node applies it | 30 | 157.5, 218.8, 258.4 | 3.8, 7.9, 8.9 | 38% | 12% | 18% | 0% | 15% | 17% |

The machines were busy in every phase. The last to seal were slower machines, of which the hosts withheld 25%. The last to prepare were the center nodes that had two regions at once.

- **One slow machine still sets a small region's rate.** In the region with no faults, one edge was 7% idle while the other four were 33 to 45% idle. It needed 1.7 times their CPU time for the same share. The region only counted traces for 17 windows.
- **The flood lowered goodput,** to under half of the load before it. The region was already behind when it began. Refusing a request before its body, which is new, was not enough.
- **83 edges counted from their sixteenth second,** when one edge with a backlog of 33 s decided for all. The sixth and seventh runs had kept every trace. They then committed every window through the restarts, which they had never done, but each restart took 25 s until the edge was ready.
- **A center node that has three backlogs stays slow.** Eight minutes after the load, one took 55 to 215 s for a model, with 22% of its CPU in the garbage collector and 29% arranging values. Its regions did not move to the idle nodes. The bucket's server began to fail puts four minutes after the load, for a reason that we did not look into.
- `check` passed on all but data age in the three small regions and in that of 83. In the twelve it gave no verdict. Two runs of it failed on a query that ran for over 30 s while the center was behind, and then its exports of one service's window, eleven at once, had not ended after up to ten minutes. Each region's total was exact.
- The region with faults had disks of 8 GiB, so that they could lose power, and some of its push-back was for lack of room.

## The tenth run, at 4eb344d4

Five 4-core edges were half idle. The leader's loss of power made one window 128 s old, and nothing was flagged. Its disks of 8 GiB, a third of what the manual advises, were short of room while it was away, and 314 requests were refused and sent again. It passed `check`.

### What stood in the way then

| Gap | The measurement that shows it | What to try |
|---|---|---|
| A slower edge among five | 7% idle beside 33 to 45%, above | Move partitions by speed at a commit, where the move needs no replay of the slow edge's share |
| A flood on small machines | 210,000 to 340,000 spans/s, of a capacity near 500,000 | Profile a flooded edge on its own machine. [Longer pauses for senders](longer-pauses.patch) were never measured |
| 83 small edges | A third of the heap and half of a shard's time are the other edges' dictionaries. The largest slot takes 48 s where the median takes 5 | Share definitions between writers, and split a busy service's slot |
| The center's CPU | 39 CPU-s to apply a model and 18 for its joins and answers, with two regions to a node of 4 cores | Show counts before the index of values is made. Finish the oldest model first, and move a waiting region to an idle node |
| The edges' CPU | [A flat profile](what-an-edge-still-costs.md), at 2.8 times the kernels | |

## The eleventh question, written before the eleventh run

The sizing guide calls for five 4-core edges a region, and guesses that twelve regions and 50 operators need seven center nodes of 8 cores. Nobody has run that size, and the fat variant has never been run at its full rate.
Before we choose what to speed up, three installations of 8d773cc6 run side by side for seven minutes, and give us profiles:

1. Twelve regions of that size. Are they fresh without operators, with them, and while a leader and a center node die?
2. 83 one-core edges at 1.5 million spans/s, with the default memory, and then a rolling restart. What do the slowest edges do?
3. Five 8-core edges at 500,000 fat spans/s. What gives first?

## The eleventh run, at 8d773cc6

There were 177 VMs with 557 cores. The table covers the twelve regions' first three whole windows, before the operators. `check` was not run.
**Counts were fresh, at 112 s in the median window and 130 at worst, for a limit of 97.** With 50 operators, a leader's death and a center node's, the worst was 141 s. The regions took 5.9 million spans/s, since one sender's machine was slow.
**But joined calls were 300 to 480 s old** ([D1610](bugs/D1610-joins-fall-behind-on-many-center-nodes.md)). No earlier run had measured that.

| Machines | The node's CPU, ns a span | Bytes sent a span | Median and busiest machine | Peak memory, MiB | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 of role edge | 8177 | 301 | 40%, 75% | 6995 | 15% | 5% | 11% | 1% | 10% | 57% |
| 7 of role center | 1835 | 28 | 28%, 43% | 14093 | 15% | 5% | 4% | 0% | 8% | 69% |

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 180 | 80.7, 81.1, 83.3 | 0.7, 1.1, 3.3 | 23% | 4% | 11% | 1% | 12% | 48% |
| Owners merge their slots | 180 | 86.4, 88.8, 91.9 | 5.4, 7.4, 9.9 | 41% | 14% | 19% | 1% | 10% | 15% |
| Owners encode them | 180 | 87.0, 90.3, 92.5 | 0.3, 0.4, 1.0 | 24% | 8% | 14% | 1% | 11% | 42% |
| The leader checks and commits | 36 | 90.4, 94.8, 96.1 | 3.0, 4.2, 5.5 | 23% | 9% | 14% | 1% | 8% | 44% |
| The model crosses, and a center node prepares it | 36 | 108.1, 121.2, 125.4 | 17.8, 32.3, 34.8 | 49% | 9% | 5% | 0% | 12% | 26% |
| That node applies it | 36 | 112.2, 126.1, 130.1 | 3.8, 5.2, 5.5 | 27% | 9% | 11% | 1% | 13% | 39% |

- **The machines mostly waited.** Edges were 57% idle and the center 69%. The tail was in the center's preparing, on a node of which the host withheld 30%.
- Three regions left their center nodes when their answers timed out, and one node got four ([D1550](bugs/D1550-a-region-stays-at-an-overloaded-node.md)). The operators' p99 was 2.4 s for one service, and 19 s for all services and for 20 traces. A live rule saw 17 of 20 failures within 15 s.
- One region pushed back for 30 s, while its slowest edge was granted 29% of its time.
- **83 edges fell behind,** with data 194 to 248 s old and every window flagged. Models had 92 to 94 MB, and commits took 48 to 62 s. The collector took 16% of the edges' CPU, and the other writers' definitions 10%. The restarts brought push-back.
- **The fat variant was fresh and unflagged** for seven windows, at 100 to 119 s and about 19,000 ns a span. The search for credentials was 28% of that. One edge's host withheld almost half of its time, so some attempts timed out and were sent again.

## The twelfth question, written before the twelfth run

The eleventh run showed that joined calls fall behind ([D1610](bugs/D1610-joins-fall-behind-on-many-center-nodes.md)), which only a center on several machines can show. With that fixed, how old are they, and which step takes the time?
Only the twelve regions run. Each now has a `tracefold link` of its own, since the network could only cap a whole machine.

## The twelfth run, at f6379b33

There were 81 VMs with 376 cores, and five whole windows. Counts were 101 to 131 s old. Calls were joined at 153 to 173 s in the first two windows, and past 218 s beside the operators.

| For one window, from its start | s |
|---|---|
| The twelve models are applied | 102 to 116 |
| Each region has fetched the others' asks and searched its span indexes, which takes 8 to 11 s | about 123 |
| The center has taken the replies, in 4 to 7 s | about 128 |
| A second round, for the region that delivered last, takes 5 s | about 134 |
| The step of the joins takes 12 to 22 s, and 27 to 45 s beside the operators | 146 to 156 |

That step ran on one core, and spent about 40% of its time in small reads from other nodes. Those are now cached.

## The thirteenth question, written before the thirteenth run

A region of many edges now has fewer shards, cheaper dictionaries and a hand-over at a stop, all tried only in benchmarks and the simulation. Do 83 one-core edges now carry 1.5 million spans/s through restarts?
Their model did not fit half of 20 Mbit/s, so this run has 40, to tell the link's flags from the edges'.

## The thirteenth run, at 917f866e

There were 88 VMs with 110 cores. **For the first time, the 83 edges kept 1.5 million spans/s whole, unflagged and fresh:** 122 to 127 s, and up to 143 s while nine edges restarted in turn. They refused nothing. `check` was not run.
Commits took 16 to 33 s, where they had taken 48 to 62. A span cost 15,900 ns, and the machines were 51% idle. A model put 81 to 85 MB on the link.

## The fourteenth question, written before the fourteenth run

The joins now cache what they read from other nodes, and a step takes less CPU. Do twelve regions' calls stay under 180 s old beside 50 operators, and when a center node dies?

## The fourteenth run, at 76870aa8

There were 81 VMs with 376 cores, and five whole windows, all beside 50 operators. Counts were 100 to 122 s old, and **calls were joined at 136 to 151 s**. A step of the joins took 3 to 7 s. A live rule saw all 20 failures within 15 s.
Then a leader and a center node died within 17 s of each other. Counts were up to 136 s old, but **some calls were joined only at 211 s**. The new leader first fetched all old asks ([D1611](bugs/D1611-a-new-leader-fetches-old-asks-first.md)).
A region of the dead node also sent its reply twice, since it went back to that node in between. `check` was not run.

## The fifteenth question, written before the fifteenth run

This run gives the manual its figures, with `check` on every region. Seven installations run side by side, which has made the hosts withhold more before, but there is time for only one run.

1. Twelve regions for ten windows, with 50 operators. A leader and a center node die in the eighth, when there are many old asks.
2. 83 one-core edges behind 20 Mbit/s: 1.5 million spans/s through a rolling restart, and then 2.5 million.
3. The fat variant for five windows.
4. Where does a small region break? Five 2-core edges take 500,000 spans/s of fleet while their leader dies, and four take the same with no fault. Another five take 650,000 and then 800,000, and five more take a workload in which one operation has 90% of the spans.

## The fifteenth run, at 3bb4f9ed

There were 218 VMs with 678 cores. The hosts withheld 5 to 9% on average, and about a third of one edge.

### Twelve regions

The table covers the first eight of ten whole windows. Operators asked from the second on, and the leader died just before the eighth was sealed.
**Counts showed at 114 s in the median, and 147 s at worst, for a limit of 97. But calls were joined at 140 to 304 s, where 180 is the target.** No window was coarsened, and one region refused 51 requests.

| | First run | Eleventh | Now | The limit |
|---|---|---|---|---|
| Edges, and center nodes | 2 and 4 cores | 4 and 8 | 4 and 8 | |
| From the seal to the commit, median | 44 s | 10.4 s | 9.2 s | 0.2 s |
| From the commit until counts show, between the medians | 27 s | 21.8 s | 24.5 s, beside operators | 16.6 s |
| The age of joined calls | not measured | 300 to 480 s, and rising | 140 to 304 s | about 105 s: the counts' limit, 6 s for eleven asks on the link, and 2 s for a reply |
| The edges' CPU, a span | 10,048 ns | 8,177 ns | 8,270 ns | 2,260 ns |
| An acknowledgement in a sender's median second, p50 and p99 | 61 and 1,080 ms | 31 and 77 ms | 26 and 61 ms | about 5 ms |

The edges' CPU did not fall here, though [it did on one machine](#an-edges-cpu). The hosts differ from run to run, the eleventh run's regions hardly answered asks, and a beat that is late now [shortens](bugs/D1510-the-beat-ignores-late-answers.md). We did not tell those apart.

| Machines | The node's CPU, ns a span | Bytes sent a span | Median and busiest machine | Peak memory, MiB | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 of role edge | 8270 | 304 | 37%, 82% | 7025 | 16% | 4% | 13% | 1% | 6% | 59% |
| 7 of role center | 3477 | 63 | 51%, 63% | 14122 | 32% | 6% | 7% | 0% | 5% | 50% |

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 479 | 80.6, 81.1, 96.0 | 0.6, 1.1, 16.0 | 26% | 4% | 11% | 1% | 6% | 52% |
| Owners merge their slots | 479 | 85.6, 87.5, 106.4 | 4.9, 6.3, 14.0 | 45% | 11% | 23% | 1% | 7% | 13% |
| Owners encode them | 479 | 86.3, 88.7, 107.0 | 0.3, 0.5, 6.8 | 28% | 7% | 17% | 1% | 5% | 42% |
| The leader checks and commits | 96 | 89.2, 93.4, 112.4 | 2.6, 4.5, 6.2 | 27% | 10% | 17% | 1% | 7% | 39% |
| The model crosses, and a center node prepares it | 96 | 110.6, 127.6, 144.2 | 20.6, 34.3, 49.8 | 59% | 7% | 7% | 0% | 6% | 19% |
| That node applies it | 96 | 113.7, 130.7, 147.2 | 2.8, 4.9, 11.5 | 38% | 11% | 14% | 0% | 7% | 30% |

| The slowest tenth of parts | Most often on | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Shards seal | r2-edge-3 (8), r2-edge-4 (7), r2-edge-2 (6), r11-edge-5 (5), r2-edge-5 (5) | 30% | 6% | 14% | 2% | 10% | 39% |
| Owners merge their slots | r1-edge-1 (6), r1-edge-2 (4), r1-edge-3 (4), r1-edge-4 (4), r1-edge-5 (3) | 38% | 11% | 21% | 1% | 14% | 16% |
| Owners encode them | r8-edge-4 (4), r1-edge-1 (2), r11-edge-1 (2), r11-edge-2 (2), r11-edge-3 (2) | 34% | 14% | 19% | 1% | 6% | 27% |
| The leader checks and commits | r8-edge-3 (5), r1-edge-3 (1), r11-edge-2 (1), r2-edge-4 (1), r5-edge-3 (1) | 27% | 12% | 17% | 1% | 19% | 23% |
| The model crosses, and a center node prepares it | center-2 (3), center-5 (3), center-1 (2), center-6 (1) | 55% | 9% | 8% | 0% | 16% | 13% |
| That node applies it | center-2 (5), center-1 (3), center-5 (1) | 36% | 10% | 12% | 0% | 26% | 17% |

**Why the last were last.** The region's phases have a tail of 19 s. The last to seal were mostly in the two regions whose senders had fallen behind and sent late spans, and the last to commit were machines of which 19% was withheld.
The longer tail, of 17 s and from a 90% that is itself late, is at the center: two nodes had two regions each, operators, and 16 to 26% withheld. The machines were otherwise half idle.

**Why the joins were late.** We took a window's calls for joined once a region had under 40,000 left without a caller, of about 190,000. The polls ended before the tenth window had got that far everywhere. In the first two windows it took 140 to 150 s. The rest came at 205 to 225 s, in part since one sender was up to 77 s behind.
From the third window on, some region delivered after 125 s, and its asks and answers then waited behind the next models ([D1612](bugs/D1612-keys-wait-behind-the-next-model.md)). After the leader's death, its region's early replies repeated each other ([D1611](bugs/D1611-a-new-leader-fetches-old-asks-first.md)). Both were changed for the next run.

**What was checked.** Eleven regions' totals at the center equalled what was acknowledged, to the span. The twelfth had 35,500 more, and had also been sent the planted failures, which we did not count. That is 3.7 billion spans in all.
`check` had no verdict when we gave the machines back: it waits for as long as a few calls are missing from a marked window, and I had given it eight minutes.

| The operators, p50 and p99 | With no fault | From the deaths on | Target |
|---|---|---|---|
| One service | 73 ms; 1.5 s | 121 ms; 2.2 s | 100 ms |
| 20 traces | 344 ms; 3.5 s | 425 ms; 5.9 s | 500 ms |
| All services | 156 ms; 16 s | 618 ms; 197 s, with 149 moves to another node | 500 ms |

No request failed in the end, and a live rule saw all 20 failures within 15 s.

### Where a region breaks

| Region | What happened | Cause |
|---|---|---|
| Five 8-core edges, fat | Five windows were unflagged, at 98 to 103 s and 15,800 ns a span. It passed `check` | It did not break. The machines were 62% idle |
| Five 2-core edges, 500,000 spans/s of fleet | Unflagged at 122 s, until the leader died. Data was then 207 and 204 s old, and the region pushed back and only counted some traces. It passed `check` on all but data age | The machines were 24% idle in the first three windows, and the tunnels took as much. The four that were left took 64 s to replay and seal, and 36 more to merge |
| Four of those, with no fault | It took every span, but only counted 73% or more of them, at 99 to 154 s. It passed `check` | So the clean capacity lies between 50,000 and 62,500 spans/s a core, on these machines |
| Five of those, at 650,000 and then 800,000 | It took every span and only counted nearly all, at 99 to 136 s. Its `check` had not ended | Counts stay fresh at 1.6 times the clean rate. We did not find the rate at which they do not |
| Five of those, with one operation in 90% of the spans | It pushed back from the first window, took 437,000 spans/s at first, and was up to 182 s old. `check` passed | A span took 11,700 ns, a model had 62 MB, and the merge took 36 to 46 s. We have no profile of it |
| 83 one-core edges, 1.5 million, behind 20 Mbit/s | **Every window was flagged, and data was 151 to 290 s old.** It pushed back from the fourth window. It passed `check` on all but data age | The model does not fit half of the link ([D1613](bugs/D1613-a-large-region-behind-20-mbit.md)). Two replays ended 32 and 64 s after their seals, where the thirteenth run's seals took 7 s at most |
| Then 2.5 million | It was still behind, took about a quarter of that, and only counted most of it | This says nothing of its capacity |

## The sixteenth question, written before the sixteenth run

Asks and answers now have a share of the link of their own, early replies repeat nothing, and segments are read through the page cache again. With fewer machines at once, do the twelve regions' calls stay under 180 s old, and how do the 83 edges do behind 20 Mbit/s?
No machines could be started at our first two tries, so the twelve regions ran alone, and the 83 edges afterwards.

## The sixteenth run, at 8e59a5a2

There were 81 VMs with 400 cores, and the fifteenth run's schedule. **The regions took 6 million spans/s for ten windows, with none coarsened, and each region's total at the center was exactly what it had acknowledged:** 3,690,625,221 spans in all. One region refused 344 requests for 3 s. **`check` passed in all twelve regions,** on everything but regenerated traces, which it was told to skip. None of 43 million cut calls was missing.

| Age in s, for the median region and the last | Seven windows with no fault | The window of both deaths | The next, when the center node returned | The one after | Target | Limit |
|---|---|---|---|---|---|---|
| Counts | 107 to 116; 116 to **129** | 117; 129 | 123; 147 | 121; 128 | 120, or 180 with a fault | 97 |
| Calls joined, but for 2,000 of a region's 220,000 | **143 to 153; 143 to 158** | **188; 203** | **183; 222** | 158; 163 | The same | about 105 |

So the joins no longer fall behind, and recover two windows after the deaths, but miss both targets. The table covers the seven windows with no fault, of which all but the first had operators.

| Machines | The node's CPU, ns a span | Bytes sent a span | Median and busiest machine | Peak memory, MiB | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 of role edge | 7417 | 303 | 28%, 85% | 6975 | 15% | 4% | 9% | 1% | 4% | 67% |
| 7 of role center | 3520 | 55 | 50%, 70% | 14125 | 32% | 6% | 6% | 0% | 5% | 51% |

| Phase | Parts | Half, 90% and the last had finished, by the window's age in s | A part took: median, 90%, longest | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Shards seal | 420 | 80.5, 80.9, 84.3 | 0.5, 0.9, 4.3 | 25% | 4% | 8% | 1% | 5% | 58% |
| Owners merge their slots | 420 | 84.6, 86.5, 98.8 | 3.8, 5.2, 16.0 | 48% | 12% | 19% | 1% | 7% | 14% |
| Owners encode them | 420 | 85.1, 88.2, 100.4 | 0.2, 0.4, 2.0 | 27% | 7% | 13% | 1% | 5% | 47% |
| The leader checks and commits | 84 | 87.4, 92.8, 102.8 | 2.2, 3.5, 5.6 | 29% | 10% | 14% | 1% | 8% | 38% |
| The model crosses, and a center node prepares it | 84 | 108.0, 117.4, 125.9 | 19.1, 29.6, 39.0 | 59% | 7% | 6% | 0% | 5% | 23% |
| That node applies it | 84 | 110.7, 121.5, 129.4 | 2.3, 4.8, 8.2 | 32% | 13% | 13% | 1% | 9% | 32% |

| The slowest tenth of parts | Most often on | Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Shards seal | r1-edge-3 (6), r9-edge-4 (5), r4-edge-2 (4), r4-edge-3 (4), r6-edge-5 (4) | 23% | 6% | 6% | 2% | 27% | 36% |
| Owners merge their slots | r9-edge-4 (6), r1-edge-3 (4), r2-edge-4 (3), r6-edge-1 (3), r6-edge-2 (3) | 32% | 11% | 11% | 1% | 22% | 23% |
| Owners encode them | r1-edge-3 (6), r1-edge-2 (5), r1-edge-5 (5), r9-edge-4 (5), r1-edge-1 (4) | 22% | 8% | 10% | 2% | 25% | 34% |
| The leader checks and commits | r1-edge-3 (6), r10-edge-3 (1), r4-edge-1 (1) | 28% | 11% | 10% | 2% | 35% | 15% |
| The model crosses, and a center node prepares it | center-3 (4), center-2 (2), center-1 (1), center-6 (1) | 59% | 7% | 6% | 0% | 9% | 18% |
| That node applies it | center-3 (7), center-7 (1) | 27% | 13% | 10% | 1% | 27% | 22% |

The machines mostly waited. The last to seal, merge and commit were a few slower machines, and the longest tail is still the center's, where five nodes have two regions each.
With no fault, the operators' p50 and p99 were 61 ms and 1.5 s for one service, 290 ms and 2.8 s for 20 traces, and 101 ms and 10 s for all services. No request failed. From the deaths on, the p99 of all services was 65 s.

### The 83 edges, at 0a9e5cee

There were 88 VMs with 116 cores, and the fifteenth run's load and seed. **Behind 20 Mbit/s, the region kept every trace of 1.5 million spans/s, with data 131 to 150 s old, while ten edges restarted in turn.** It did not push back, and passed `check`.
Every whole window was still flagged, since one service gave up the values that are shared within a trace. So the slow replays of the fifteenth run came from its reads past the page cache or from its hosts, and one run cannot say which.

## An edge's CPU

The target is 1.45 times 0ab53f81's spans a CPU-second. **We have 1.08 by the medians, and 1.00 to 1.04 in the one pair whose host was quiet.** The release and 3d46f36c took turns on a 32-vCPU AMD EPYC VM, with `bench --rate 500000 --windows 1 --seed 77153`.
To save time, reference and fleet ran side by side, on 16 cores each and one disk. That was a mistake, since it spoilt the acknowledgements of both builds. The release's first run of fleet did not carry the rate, and the other eleven passed `check`.

| By run | Reference, 0ab53f81 | 3d46f36c | Fleet, 0ab53f81 | 3d46f36c |
|---|---|---|---|---|
| Edge CPU, ns a span | 8,919; 7,221; 6,681 | 6,710; 7,151; 6,426 | (10,285); 7,963; 7,388 | 7,220; 7,582; 7,359 |
| Model, MB | 38.5; 38.8; 38.6 | 39.9; 43.2; 39.2 | (41.6); 41.8; 41.9 | 43.2; 46.4; 46.3 |
| Worst data age, s | 119; 106; 111 | 109; 115; 109 | (123); 115; 114 | 113; 118; 117 |
| Acknowledgement p99, ms | 1,204; 616; 474 | 1,492; 2,961; 2,843 | (1,366); 689; 488 | 1,482; 2,877; 2,746 |
| Time that the host withheld, s | 243; 75; 3 | 18; 51; 3 | The same runs | |

In the quiet pair of reference, the walk fell from 1,301 ns to 1,092, and gathering to merging from 2,691 to 2,381. Sockets and disks rose from 1,056 to 1,220, and the collector from 113 to 181. Inflating and profiles hardly changed, since the release does not search frames for credentials, and we do not know whether that machine ran the new inflater.

**The new build's acknowledgements were up to six times slower there, and its models up to 11% larger** ([D1614](bugs/D1614-slow-acknowledgements-on-a-shared-disk.md)).

We then ran the reference workload alone, at 4f621a01 with the seed 31877. That VM had no AVX-512, so it used neither the new inflater nor the sieve's vectors. **By the medians that is 1.11 times the release's spans a CPU-second, and by the pairs 1.10 and 1.20.**
The release's first run did not carry the rate, and does not count. We do not know why the new build's first run cost so much.

| By run | 0ab53f81 | 4f621a01 |
|---|---|---|
| Edge CPU, ns a span | (7,185); 6,608; 6,684 | 7,386; 5,985; 5,549 |
| Model, MB | (37.9); 39.4; 39.7 | 39.7; 39.4; 39.5 |
| Worst data age, s | (169.5); 100.4; 100.3 | 102.0; 100.3; 99.6 |
| Acknowledgement p99, ms | (426); 39; 39 | 40; 38; 38 |
| Time that the host withheld, s | (1,910); 1; 1 | 4; 1; 2 |

Eight other variants took turns with the release at 60,000 spans/s, or 25,000 for fat, with 250 services and windows of 20 s. By their medians, fat took half of the release's CPU, and six others 9 to 14% less. In the quiet pair those six took 2 to 13% less. Two runs of messy were cut off by our time limit, and the third, and one more by itself, passed.
`fit`, `regenerate` and `inspect` on the four captures took 9% less to 11% more, with ranges that overlap. In the quiet pair the new build was the slower in 11 of 12.

Each part has its own journal: [intake](from-bytes-to-records.md), [the shard](what-a-shard-still-costs.md), [the owners](owners-cost.md), [profiles](profile-names.md), and [sockets and disks](what-carrying-still-costs.md).
The center's are [a model's CPU](center-cpu.md) and [queries](queries-on-seven-nodes.md), and that of a large region is [many small edges](many-small-edges.md).

## What stands in the way now

| Gap | The measurement that shows it | What to try |
|---|---|---|
| Joined calls, at 136 s at best for a target of 120, and up to 222 s after a death | They wait for the last of twelve regions, and then for 13 s of asks and replies and a step of 5 s. With counts at 100 s at best, 120 needs all of that to take 20 | A pacer for each direction of the link, so that asks cross beside the models. Send a window's ask before its model |
| The asks of 15 minutes | They are about 1.3 MB each, so twelve regions' take about 250 MB, by arithmetic. An edge of 4 GiB keeps 256 MB of them. No run has lasted 15 windows | Keep them on the leader's disk |
| An edge's CPU | The profile of every stage is flat. With idle neighbours the walk and the record take 510 ns, where the kernel takes 480, and with busy ones 1,340. A shard whose tables fit the cache still takes two thirds of its time. Without any bounds check the merge is 4% faster | Pass writers' codes through to the owners, for at most 250 ns. One thread for all of the log's waits, for at most 300. A model that counts less |
| A death among five 2-core edges | 64 s to replay and seal, on machines that were only 24% idle | Nothing but less CPU, or a sixth edge |
| One operation with most spans | 11,700 ns a span, and a merge of 36 to 46 s on five 2-core edges | Profile it. One service is one slot, and so one core |
| 83 edges behind 20 Mbit/s | Unflagged, a model takes 81 to 85 MB of the link, and may take 73 | About 14% of it is hashes of ids that no table keeps |
| Queries at the center | A p99 of 1.5 s for one service, and 16 s for all | Ask each node once for all of a query's small reads. Keep the totals of all services on one node |
