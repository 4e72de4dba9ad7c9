# Acknowledgements before fitting and merging

## The problem

On machines of one or two cores the acknowledgement p99 was 200 to 640 ms against a target of 50, nearly all of it from the
ten seconds of each merge. An acknowledgement is six or more hops between goroutines on two nodes. Go has no priorities, so while
a shard and two merges held every processor, each hop waited for a time slice of 10 ms.

[An earlier try](seal-to-center.md) with more Go processors changed nothing. The kernel then shared the cores evenly instead.

## Designs

Both give Go more processors than the machine has cores, so that one is free for each hop.

- **A queue for cores.** At most one long computation runs on each core, and the rest wait in line.
- **Low priority.** Long computations run on locked threads, which the kernel serves last.

`8dab094` has both, chosen by `TF_BG`, and `0e801ef` adds their combination. `85257dc` keeps the second.

Four edges, each held to one core of a shared 32-vCPU AMD EPYC VM, took 100,000 spans/s and 140 profiles/s. Each row is one run's
last minute, which has one merge. Runs went two at a time, paired as shown. Others used the same disk, and the load's cores.

| Pair | Design | Spare processors | Median second's p50 in the merge | Worst second's p99 | Seconds with p99 over 50 ms | Requests over 50 ms | Merge |
|---|---|---|---|---|---|---|---|
| 1 | As before | 1 | 90 ms | 327 ms | 32 | | 13 s |
| 1 | Nice 10, slices of 20 ms | 3 | 14 ms | 376 ms | 20 | | 17 s |
| 2 | Queue | 1 | 20 ms | 242 ms | 21 | | 8 s |
| 2 | `SCHED_IDLE` | 3 | 13 ms | 1,185 ms | 14 | | 12 s |
| 3 | Queue | 2 | 16 ms | 245 ms | 17 | 1.9% | 8 s |
| 3 | Queue and nice 10 | 2 | 13 ms | 198 ms | 14 | 1.4% | 7 s |
| 4 | Queue and nice 10 | 1 | 14 ms | 280 ms | 14 | 2.0% | 9 s |
| 4 | **Nice 10** | 2 | 13 ms | 97 ms | 11 | 0.8% | 8 s |

Nice 10 alone did best, though by no more than the noise between pairs. It is also simplest: with a queue, a shard must give up its
place around everything that may block. `SCHED_IDLE` had the best ordinary seconds and the worst bad ones. We take that for priority
inversion, since the collector has to stop a thread that the kernel will not run, but did not trace it. The lower priority slows a merge where
other programs keep the cores busy. On two cores, four spare processors were no better than two (1.2% against 0.5%).

## What else was in the way

- **The collector.** Its workers run at the usual priority, on every idle processor, for 100 to 400 ms. A heap now grows to four times
  what is live, or by 1 GiB if that is less. Collections became about half as frequent, and a 1-core edge's peak went from about 1.0 to 1.5 GiB.
- **Bulk bytes.** On 30 separate 2-core machines the p99 was 33 to 40 ms outside the merge, and still 150 to 700 ms in it, with CPU to
  spare. Every node sent 60 to 130 MB of partial models in two seconds, and segments' messages queued behind them. A fixed rate would have
  added that time to the data age on any network faster than our guess. Instead an edge bounds what is in flight: small send buffers for
  calls, three large answers at a time, and four fetches. Loopback cannot show the effect.

## Where it stands

On the four emulated edges, on a quieter machine, the last minute had 0.3% of requests over 50 ms, against 2.9% for the old build in the minute before.
That includes the cheaper records, fitting and merging of the same period.

On separate 2-core machines, seven to a region at 500,000 spans/s, the target is **still missed**. The median second's p99 is about 40 ms outside the merge and
60 to 125 ms during it, when the machines are 80 to 90% busy. Two merges, a shard and its slices can then hold all four processors, and the
network's tunnel shares the cores. We would next try one merge at a time there, at a cost in data age, and more spare processors on those machines themselves.

## While a node dies

With one of four edges stopped, the p99 was 5 s in most seconds. That was the load's own timeout: it kept trying the silent node.
In the seconds between, it was 20 to 300 ms.

A real stall turned up by accident, when a busy disk held etcd for some seconds and healthy writers lost all their segments. The keeper
counts a node's silence on a clock that moved up to 2 s for one slow poll, and 2 s was also its limit for silence. So after any such pause,
an election included, it fenced every segment and every spare before asking anyone. One gap now counts for 1.5 s.

A writer that was cut off from its holders kept its senders waiting until they timed out. It now refuses after 400 ms in which only its own copy
was synced. A first version took a holder that had hung up for a silent one, and so refused during the keeper's fencing; an existing test caught that.
