# What scale found

Until the first of these runs the system had seen six separate edges and one region. The current figures are in
[performance](../docs/reference/performance.md#separate-machines); this page has the runs before them. All were on 2-core VMs, one run each.

## Thirty edges: acknowledgements wait behind bytes

At 4d51975, 30 edges at 50,000 spans/s each had an acknowledgement p99 of 94 to 224 ms a minute, although merging already ran on
[threads of low priority](acknowledgements-first.md). By the second, it was 33 to 40 ms except during the merge, where it reached 700.
The machines' cores were not full then. But one node sent 130 MB of partial models in 2 s, through the tunnel that also carried replication.

Loopback cannot show this. Bounding the bulk bytes in flight, and compressing the partial models, gave 61 and 87 ms in the full minutes of 48 edges at fd5c452.
That is still over 50 ms. With 11,600 spans/s on each node, p99 was 24 ms, so what is left is the burst of the merge on a busy node.
Spreading the merge over more time would trade it for data age, which has no room either.

## Eight regions: calls that never happened

At 9f87e81, eight regions at 500,000 spans/s passed on counts and percentiles. But `check` found 11 to 20 edges in each region that no one had sent, among
1.2 million calls cut by a border. The [stitch keys](stitching.md) had 40 bits. False joins grow with the square of the cut calls, so no smaller run had shown one.
An overloaded region showed the same alone, because its delayed spans cut millions of trees.

Keys now have 60 bits (92df47a), for about 1 MB more a window. The twelve-region run joined 87 million cut calls with no false edge.

## Data age is a sum of small things

Those eight regions had data ages of 99 to 120 s with no edge or link down. The seal comes at 80 s, the commit took about 10 more, and 18 to 22 passed from there to
the center's answer, of which the link needed 8.5. [Overlapping the diff, the link and the decoding](seal-to-center.md) saved 4 to 5 s in a benchmark.

With twelve regions, models a tenth larger and mostly six edges instead of seven, the median was 108 s and the worst 129. A region's age follows its slowest machine,
since every shard must seal before any range is finished: one region never passed 111 s, and another was over it in nine windows of ten.

Not tried, and what we would try next: giving slow machines fewer partitions, and sealing the ranges of a partial model as their traces go idle.

## Three edges cost more than thirty

We expected CPU per span to rise with the nodes, from pulls between all pairs and from more partial models. From 10 to 76 edges it rose by 11%.
The miss was at the other end: 3 edges took 47% more than 10. A region has 210 profiles a second and 100,000 operations to merge at any rate,
and three nodes at equal load have fewer spans to spread that over.

We could get no more than 76 edges at once, so 80 was not run.

## Many profiles: a collapse that we did not mend

At 1549d29, twelve edges were offered 500,000 spans/s and 2,100 profiles a second. They carried it at first, and then took 156,000 a second on average.
One machine had 30% of a core stolen by its host. As far as the logs show, its low-priority threads starved, a merge took 108 s, and the region pushed back.

`load` tries every node at once before it honours a retry delay, so each refused request crossed the network twelve times a second: 6.8 million attempts in five minutes.
The tunnels then took more CPU than the edges did, at the usual priority, which kept the shards starved. A sender that waits when told to might not have fed the loop.
We left `load` as it is, since it is the harder test. An edge that is behind should run its shard at the usual priority; a thread cannot raise its own, so that needs the shard to move to another.

Three edges offered 700,000 spans/s of the reference workload, with a quarter as many nodes to retry on, took 197,000 on average.

## A silent edge

After an edge was destroyed, acknowledgement p99 was 5 s for as long as the run lasted. That is `load`: it avoids a silent node for 2 s, and then sends it a full share again.
The requests that went to live edges had 242 and 269 ms in the two minutes after, with six edges carrying what seven had. A balancer with health checks would be between the two figures.

## The first version: twelve regions

Twelve regions of six or seven edges, 77 in all, took 500,000 spans/s each, with profiles, for ten windows. Meanwhile one link was cut for three
minutes, a center node was killed for one, an edge was destroyed just before a seal, and 50 operators queried. One region's load generator reached only 96% of its rate.

All 3.7 billion spans were counted once, and so were the profiles. No call between services was missing or invented, and p50 and p99 were within
1.1%. `check` failed on data age in every region, and on one service that was flagged for its cut trees after the edge was destroyed.

| | Measured | Target |
|---|---|---|
| Spans per edge CPU-second, by region | 93,000 to 117,000, or about 58 cores in all | |
| Model bytes a window | 21 to 22 MB; up to 24 behind the slow generator | 37.5 |
| Everything on a link, over the busiest 10 s | 19.1 Mbit/s | 20 |
| Data age of the 115 windows with no edge or link down | median 108 s; **41 over 110 s, the worst 129 s** | 110 s |
| Data age when the edge was destroyed | 132 s | 150 s |
| Catch-up after the cut of 180 s | 32 s | 72 s |
| Acknowledgement p99, by region | **77 to 146 ms**; **506 ms** in one that pushed back for 21 s | 50 ms |
| The same in the two minutes after the edge was destroyed | 242 and **269 ms** at the other edges; **5 s** with the requests that `load` kept sending to the dead one | 250 ms |
| Peak memory of an edge | 3.0 GiB | its budget of 4 |
| Query p99: one service; 20 traces | 300 ms; 836 ms, with at most ten minutes stored | 300 ms; 1 s |
| CPU and peak memory of a center node | 1.5 cores; 6.9 GiB | |

## The first version: one region

Two windows each. `check` passed, but for the data ages in bold, and nothing was flagged except the offenders of the cardinality variant.

| Edges | Spans a second | Spans per CPU-second | MB a window | Worst data age, s | Acknowledgement p99, ms | Peak memory, GiB |
|---|---|---|---|---|---|---|
| 3 | 197,000 | 71,000 | 13.4, 12.9 | 108 | **137** | 2.3 |
| 10 | 658,000 | 105,000 | 21.2, 20.8 | 101 | **62** | 2.2 |
| 30 | 1,974,000 | 100,000 | 36.2, 35.8 | **115** | **104** | 2.4 |
| 76 | 5,000,000 | 94,000 | 61.4, 61.0 | **132** | **240** | 2.8 |
| 17 | 197,000 | 38,000 | 13.4, 13.0 | 92 | 24 | 1.4 |
| 16, `--variant fat`: 2 GB/s | 500,000 | 49,000 | 18.9, 18.5 | 98 | **70** | 2.0 |
| 6 of one core, `--variant cardinality` | 120,000 | 46,000 | 13.1, 12.4 | 108 | **144** | 1.7 |

- The first four rows have equal load on each node. From 10 to 76 edges CPU per span grows by 11%. At 3 it is **47% higher** than at 10,
  because a region's profiles and its merge cost much the same at any rate.
- The rows of 3 and 17 edges have equal total load, and models of equal size.
- Ten times the spans fit the link unflagged. That model takes 26 s to cross, which is most of its greater age.
- Acknowledgements are slow during each merge, which takes 4 to 16 s. At other times a second's p99 is 30 to 45 ms.
- Twelve such edges **did not carry** the many-profiles variant at 500,000 spans/s. They pushed back and took 156,000; what they took was counted once.

## Small regions after the redesign

At dfa5b77, each region had a 4-core center behind a link of 20 Mbit/s and 150 ms.

**No run met its targets for time.** In each, `check` found every acknowledged span and profile counted once, no call missing, and p50 and p99 within 1.1%. It failed each on data age.

| Workload | Edges | Windows | Spans a second, offered and taken | Acknowledgement p99, worst minute | Worst data age | Edge CPU a span | MB a window | Peak memory |
|---|---|---|---|---|---|---|---|---|
| Target | | | all | 50 ms; 100 on four | 100 s | | 30 | |
| reference | 6 | 20 | 500,000; all | **1.3 s** | **120 s** | 8,900 ns | 22; 25 at first | 3.4 GiB |
| reference | 4 | 20 | 500,000; **378,000** | **21 s** | **143 s** | 10,300 ns | 22 to 29 | 3.5 GiB |
| fleet | 6 | 20 | 500,000; **372,000** | **27 s** | **155 s** | 14,000 ns | 25 to **34** | 3.5 GiB |
| direct, without TLS | 8 | 10 | 300,000; all | **214 ms**; **59 to 85** after the first | **106 s** | 13,700 ns | 15; 19 at first | 2.4 GiB |
| many-profiles | 8 | 10 | 500,000; **102,000** | **over 1 minute** | **159 s** | 48,000 ns | 15 to 23 | 2.5 GiB |

- Six edges carry the reference load, but not smoothly. The best minute's p99 was 102 ms. Seven windows were marked, for 3 to 90 requests that a busy edge refused.
- Acknowledgements are slowest while a window is merged. A commit took 12 to 23 s on six edges, and 28 to 51 s in the runs on four and with fleet.
- The three runs that did not take their load pushed back from their first minutes on, and their times include the retries. Four edges took 272,000 to 485,000 spans/s by the minute.
  With many profiles, the tunnels took more CPU than the edges, and one window had one service flagged.

One of the six edges was destroyed at the full reference load, twice. Both times the five others pushed back in the next minutes, and hundreds of services were flagged in some windows.

| Destroyed | Worst data age; the target is 120 s | Acknowledgement p99 of first attempts; the target is 250 ms |
|---|---|---|
| The leader, 5 s before a seal | **164 s**. `check` found every count right | **3.0 s** |
| Another edge, 2 s after a seal | **184 s**, by its window's times. Counts were not checked | Not measured |

Before it we ran the reference load on six edges for five minutes at a time.

| Commit | Outcome | Edge CPU a span | A commit takes |
|---|---|---|---|
| 40dfdde | Pushed back from the third minute | 11,700 ns | 32 to 39 s |
| 5299630, with the new span record | Held; p99 113 to 191 ms by the minute | 9,200 ns | 16 s |
| 1960149 | Held | 9,200 ns | 13 to 19 s |
| 02d09f7 | Held, but refused a few requests after some seals | | 13 to 19 s |

**The gains on one machine mostly did not arrive here.** These figures are from `/proc`. On one edge they were a quarter above its own CPU profile, and the machines spent about as long in the kernel as outside it.
We did not find which calls cost that. The tunnels, which every replicated byte crosses, took a further 0.3 of a core at a higher priority than the edge.

**Low priority does not protect acknowledgements on these VMs.** We logged one edge each second. The slow seconds matched neither disk writes nor collections. They were those in which
the merge left no idle time, and in just those the host withheld 20 to 30% of a core. It seems to throttle a VM at its quota, whichever thread is waiting. With a third of a core idle, p99 was mostly 45 to 65 ms.
We would next keep background work from filling the last core, and pay for it in data age.

**Push-back feeds itself.** A region that pushes back spends its CPU on refused attempts: 4.5 million in the run on four edges, and 8.5 million with many profiles, whose bodies cross the tunnel before they are refused.
At 5299630, fleet was carried on six edges for five minutes. At dfa5b77, with another seed, its first full commit took 41 s, and it never recovered. We do not know whether the code, the seed or the hosts made the difference.
Four edges offered 750,000 spans/s took 436, 510, 172, 143 and 401 thousand by the minute (36f370e), so overload is not flat on these machines.

**One death at full load.** The commit took 74 s at 1059c76, 59 s once a shard that had sealed left its core to the replay, and 61 s at dfa5b77. Five edges have no CPU left for a replay.

**The load's own machines failed twice.** One froze for seven minutes, commands and all, just after the first death's replay had ended. `check` then also failed that run for outages that only the frozen sender saw.
Another stopped answering after the run with the second death, so that record was never checked.

## Small regions and twelve of them, at d04f86d

The figures are in [performance](../docs/reference/performance.md#separate-machines). All the runs overlapped in time, on up to 176 VMs whose hosts we could not choose.
Seeds were 61201 (reference on six), 61202 (fleet), 61203 (four edges), 61204 (overload), 61205 (twelve regions), 61206 (many profiles) and 61209 (direct).

| Against dfa5b77 | Then | Now |
|---|---|---|
| Reference on six: worst minute's p99; worst age; windows marked; CPU a span | 1.3 s; 120 s; 7; 8,900 ns | 253 ms; 107 s; 0; 7,200 ns |
| Reference on four: spans/s taken | 378,000 | **322,000** |
| Fleet on six: spans/s taken; worst age | 372,000; 155 s | 410,000; **205 s** |
| Many profiles on eight: spans/s taken | 102,000 | 208,000 |
| Direct on eight: worst minute's p99; worst age | 214 ms; 106 s | **590 ms**; 97 s |
| The leader destroyed before a seal: worst age | 164 s, with hundreds of services flagged | 152 s, with no mark or flag |

Each is one run on other hosts, so small differences mean little. Spans taken, in thousands a second, by minute:

| Run | |
|---|---|
| Fleet on six | 495, 495, 495, 495, 494, 464, 526, 424, 375, 385, 429, 486, 303, 392, 251, 338, 332, 362, 308, 359 |
| Reference on four | 479, 399, 373, 281, 315, 311, 319, 340, 287, 291, 256, 298, 334, 307, 302, 339, 277, 295, 315, 326 |
| Many profiles on eight | 265, 196, 183, 195, 203, 200, 203, 193, 220, 226 |

Reference on six had a p99, in ms by minute, of 135, 128, 101, 96, 113, 116, 89, 253, 123, 125, 100, 108, 228, 116, 111, 124, 133, 103, 87 and 89. That is the worse of its two load machines.

**A region that falls behind stays behind.** Fleet's commits took 16 to 26 s for five windows. The sixth took 51 s, and nearly all later ones about a minute. That began while we were starting 124 more VMs, which may have shared its hosts.
A span then cost 12,000 ns, so the region had less capacity than the load it had just carried. Four edges did the same from their first minutes. We take the cause to be [broken traces](flat-overload.md#on-separate-machines), and would try the two remedies there.
Senders that give up make it worst: at 1,680,000 spans/s three edges took about 80,000, against about 230,000 from senders that retry in an earlier run.

**Data age on six edges is the commit and the link.** After the 80 s of window and grace, a commit took 9 to 15 s and the rest 11 to 12. With twelve regions the median was 120 s.
Their commits took about 15 s and their models were 4 MB larger, which explains about a third of the difference. We suspect the center, which applies twelve models at once beside the queries, but did not time it.

**`load` stalls a few minutes after an edge dies.** Four of the six load machines that sent to a dead edge stopped after 3.5 to 5.5 minutes, with their cores in the kernel. The other two had only three minutes left to run. No other load machine stalled.
One process held 12 GB when it answered again, so we suspect that requests to the silent node are kept after they time out. The two failures at dfa5b77 also followed a death. It is not mended.

**`--parts` divides traces, not senders.** Each part of the direct variant has a connection for every instance. At 500,000 spans/s in three parts, each ran out of its 20,000 files.
At 300,000 in nine parts, which ask for 135,000 connections, the load's machines were saturated and the region pushed back; no edge stopped or passed 2.5 GiB. We dropped both starts, and ran one process.

**`check` is slow through the link.** It took 25 to 30 s a window alone, and one to two minutes with ten regions checked at once. We ran out of machine time before any but one had finished. Run it beside the center.

Not run: a second death in the same region, a rolling restart, overload at a measured capacity, and sizes between four and six edges or above six for fleet.
