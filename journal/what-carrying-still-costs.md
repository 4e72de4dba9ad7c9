# What carrying still costs

## The problem

Sockets, disks and the scheduler take 1,070 to 1,270 ns of an edge's CPU a span, the collector and etcd 120 to 420, and 200 are in no profile. The aim was to save 500.
**That is missed: the changes below save about 40 ns on one machine.** On separate machines they should save more, which was not measured. The work on [floods](#floods) gained more.

## What the bytes are for

An edge writes about 400 bytes a span to its disks. The first two rows are from edges' counters, and the rest is reckoned from the formats.

| Bytes a span | Each | Copies | Needed for |
|---|---|---|---|
| The log, with its profiles | 78 | 3 | Durability. Two copies cross the network |
| The request as it came, in the ring | 106 | 1 | Recall and search. Its indexes come on top |
| Fingerprints | 11 | 3 | Resends. Two copies cross the network |
| The span index and the model | about 11 | 3 | Joins, and the spool. Likewise |

We found no copy that a promise does not need. Direct writes cost by the request and hardly by the byte, so the ring's bytes are the cheapest.

## What the thread switches are for

`perf` counted them in three edges on a real disk, at 180 commits a second. The count goes by commits, and hardly by spans.

| Switches a second | |
|---|---|
| Syncs of segments. On ext4 without a journal, each of a copy's two syncs waits twice | 1,540 |
| Writes of frames, and of headers | 730 |
| A thread sleeps in Go's poller | 1,170 |
| A thread that was woken to look for work sleeps again | 1,280 |
| The runtime's monitor | 420 |
| All else, mostly preemptions | 1,020 |

That is 34 for each commit. At 25 ms and 500,000 spans/s, each one that could be spared is worth about 12 ns a span.

## What was kept

| Change | Gain | Method |
|---|---|---|
| The ring's next file takes over the memory of the last one's terms, unless a search has them. Its buckets get their room at once, and both indexes are encoded in one reused buffer | The ring's writer went from 124 to 91 ns a span on reference, and from 160 to 131 on fleet | One pair each of regions side by side, at 100,000 spans/s for 45 s, with their data in memory |
| Other nodes' copies of fingerprints are written past the page cache. [Taken out again](what-carrying-still-costs.direct-copies.patch), as a suspect in [D1614](bugs/D1614-slow-acknowledgements-on-a-shared-disk.md) | A megabyte takes 213 to 377 µs, and took 518 to 859. That is about 9 ns a span. On newly started VMs, cached writes of all stored files took 190 ns, of which these are about a third | One thread's CPU time for 64 MiB on a real disk, four times each in turn |
| Segments are read past the page cache. [Taken out again](what-carrying-still-costs.direct-reads.patch): replays among 83 edges were far slower in the one run with it than in the one without, though their links and hosts differed too | Not measured again. b28d206d had this, and its edges' reads fell from 2.6% of their CPU to 0.6% on separate machines. It matters only while a shard lags by over 3 s | |

The last had been lost in a port, like [the beat's guard](bugs/D1510-the-beat-ignores-late-answers.md). Both showed as code that only tests called. The guard costs CPU where commits are late.

## What gained nothing, or was not built

| Idea | Result |
|---|---|
| No timer for each run's help or each commit's hedge. I guessed that each one woke the poller twice | 6,133 switches a second without them, and 6,159 with |
| [`reuse.Pool` without weak pointers until a collection has passed](what-carrying-still-costs.pool.patch) | Written, and not run. It could save the 35 ns of those pointers. But a value may then outlast two collections, and tests that measure the heap would fail now and then |
| A holder receives frames straight into the memory that remembers them | At most 17 ns. The copy that is saved is the warm one, and small appends would need a second path |
| The span index past the page cache | The center's asks read it within seconds, from any holder |
| Own parsing of HTTP/2's headers | At most 20 ns on reference, for another parser of untrusted input |

## What stands in the way

Of 51 s of samples in a minute at the full rate, system calls had 20, and the scheduler 6. No single caller of `memmove` has 35 ns.
What could still save over 100 ns is a new design of the log: one file for all of a node's copies, which halves the syncs, and one thread that polls, sends and syncs. [Both were reckoned before](what-an-edge-still-costs.md#what-stands-in-the-way).

A benchmark of one window probably also pays for some of the heap's first growth, since the kernel must clear those pages. We saw no sign of the heap being given back and faulted in again:
on separate machines, one edge had released 0.9 GB of its heap, which is about what its huge pages had reserved and it had never touched.

## Floods

Offered four times its capacity by senders that retry, a region on small VMs took 0.4 to 1.3 times ([D14+](bugs/D14+-overload-lowers-throughput.md)). No flooded edge had been profiled there.

**On one machine it did not collapse.** One edge on one core took 250,000 to 350,000 spans/s, and so did three edges that shared a core at first. A byte over loopback costs under 1 ns, and on those VMs about 8.
So we built an edge that spins for 8 ns on each byte from a sender, and for 32 on each byte of a segment, which stands for both ends of two copies. It has a capacity of about 130,000 spans/s with 550 services, which we estimated from its costs and did not search for.
`bench flood --times 4 --senders retry` then showed the collapse, and the edge's profile and counters showed two causes.

- [The load did not offer its spans](bugs/K1511-refused-profiles-hold-up-the-loads-spans.md). Refused profiles had all its places for requests in flight.
- [The bodies of refused profiles](bugs/D1512-refused-http-bodies-take-the-cores.md) took 30 to 33% of the core.

Each row is one run of 210 s with the same seed, on a busy 32-vCPU AMD EPYC VM. The counters were read every 15 s, and the runs were stopped without `check`. The target is 195,000 spans and 83 profiles a second.

| | Thousands of spans a second: first minute, second, and the last 45 s | Profiles a second at the end | MB a second received at the end | Oldest data at its commit |
|---|---|---|---|---|
| Before | 103, 113, 118 | 182 | 48 | 134 s |
| The load has places for each signal | 158, 87, 148 | 58 | 52 | 143 s |
| **And refused bodies get a longer pause** | 112, 156, **205** | 79 | 40 | 131 s |

Two more runs had later code, with other changes that save an edge's CPU. Their capacity was still taken as 130,000.

- A whole `bench flood` of four minutes, with a fresh seed, took **1.34, 1.33, 1.62 and 1.64 times** that in spans, and 1.1 to 1.6 times in profiles. It passed `check`. Data was at most 116 s old, and the edge took 1,912 MiB.
- With the earlier load, whose signals share their places, the minutes took 128, 150 and 184 thousand. So the longer pause does not starve such a sender.

**So a long flood now reaches the target in spans, and its first two minutes do not.** In the first 15 s the edge takes all that comes, whole, and its shard gets no time.
It then has two windows of whole traces to fit and merge, which we reckon at 23 s of the core, and the longer pause begins only after about 25 s. Its lag passes 35 s, so the limit is cut to about 80,000 for 45 s.

The three edges on one core also showed that [a replay hid two edges' lag](bugs/D1513-a-replay-hides-a-floods-lag.md) for the whole flood.

| Considered | Why not |
|---|---|
| Give profiles half of the limit while spans are slim, so that the dear refusals stop | By arithmetic, senders that give up would get 1.3 times the capacity in spans, where they now get 1.6 |
| Hold refusals for longer, by their bytes | They were already held for the 4 s that a Collector allows |
| The longer pause for any push-back, as [the first patch](longer-pauses.patch) had it | Only a flooded region is short of CPU. After a full spool or an outage it would only delay the recovery |

A profile with only totals costs about 0.6 ms, nearly as much as a whole one at intake, since its fingerprint needs its stacks. Such profiles were a quarter to a third of a flooded edge's time while it took them all.
