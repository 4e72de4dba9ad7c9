# Sockets, disks and the scheduler

## The problem

They took 2,470 ns of an edge's CPU a span, against a budget of 1,050, and 650 more were in no profile. Segments' buffered writes and syncs were 570,
the ring's 200, grpc-go about 500 and the scheduler 340. `perf` showed the rest: Go's monitor thread, which Go's own profiler cannot see, and thread switches.
On these virtual machines a switch costs 30 to 100 µs, so **the cost goes by wake-ups and disk requests, and hardly by bytes.**

Whole-edge figures below are user and system time of three edges at 500,000 spans/s, over seconds 6 to 14 of `tracefold load`, with no seal. They are
from an idle 32-vCPU AMD EPYC VM that ran two such regions at once. Cells give three runs, which alternate between the builds.

## The disk

One thread's CPU for a write and its sync, in µs: the mean of 400 writes (40 for 1 MiB), with all ways in turn, on ext4 without a journal, on a busy machine.

| Way | 96 KiB | 1 MiB |
|---|---|---|
| Buffered, a header after each sync, and the deletion: as before | 484 | 929 |
| **Direct, at the file's end** | 263 | 270 |
| Direct, with `O_DSYNC` | 283 | 240 |
| Direct, after `fallocate` | 222 | 233 |
| Direct, into a recycled file | 199 | 217 |
| The same, and a header each time | 270 | 265 |
| Buffered, into a recycled file | 265 | 531 |
| Not synced, as the ring: buffered; direct | 132; 158 | 543; 209 |

We had planned recycled files. They would save 64 µs on each of 420 syncs a second, or 54 ns a span. But recovery tells a torn write from damage by its zeros,
and a recycled file has none; nor does its size bound what was confirmed. That was not worth 54 ns, so files are new, and no old bytes can be in them.
A file system with a journal may favour recycling more. We did not measure one.

- **The header cost as much as recycling saves.** Writing it once a second would have let a blank sector in that second pass for a torn tail.
  So each write's padding ends in a trailer that says the same, for nothing. It also says where the write ended, which a torn write in zero padding needs.
- **Shards read every frame back**, which would now come from the disk. A holder keeps 3 s of them. At first those were left to the collector; with the writer's
  buffers that was about 350 bytes of garbage a span, so both are reused. The price is up to a 32nd of the node's memory, and a replay that reads the disk.
- Asking for the free space only every few MiB would save 18 ns, but let writes into the reserve. A test caught it.

The whole edge gained far less than that table promised. With TLS batched too, and before the memory was reused, two regions in each of three runs took:

| ns a span | User | System | Writes a second |
|---|---|---|---|
| Buffered | 4,025 to 4,340 | 1,262 to 1,415; 3,732 and 4,302 in the machine's first run | 9,800 |
| Direct | 4,218 to 4,430 | 1,052 to 1,190 | 4,900 |

That is about 120 ns in all. The first run, whose p99 was 53 and 83 ms, probably shows this VM's price for pages that were never touched, of which the page cache took 160 MB a second.

## TLS

Go's TLS makes a system call for each 16 KiB. Two earlier tries at joining them saved nothing that showed, on a path without intake. `base/batched` is kept this
time because the gRPC server needs its reading anyway. It came with the direct writes, and we did not time it alone.

## gRPC

grpc-go has three goroutines for a connection and hands each request through them, with two copies. `intake/unary` has one, uses
`x/net/http2` only to parse and write frames, and wakes a handler once, when the whole request has come. We required 5% of the whole edge.

| ns a span | grpc-go | `unary` | Medians |
|---|---|---|---|
| Reference | 5,682, 5,665, 5,197 | 5,295, 5,260, 5,090 | 7% less |
| Small batches | 9,948, 9,215, 9,418 | 8,353, 8,623, 8,222 | 11% less |

On reference the ranges overlap. Of the twelve pairs of runs with that workload, under four settings of the runtime, `unary` won ten.
It is tested against grpc-go's client and the Collector, and fuzzed. We tried it by hand with Node's and Python's exporters, and not with Java's.

grpc-go's client pings after each answer to measure bandwidth, which was a second wake-up and write for each request. It sends none while one is unanswered, so a
connection now answers four a second. That went in with the reuse of segments' memory and the smaller heap below. Together they took a region from
5,010, 5,074, 5,103 and 5,155 ns a span to 4,580 to 4,853 in six runs, and its writes from 3,950 a second to 2,970. (Two more of the former were a machine's first, and took 7,200.)

net/http took about 100 ns a span, for profiles, and stayed [until the beat](beat.md).

## The runtime

Whenever a goroutine wakes an idle process, the monitor thread polls every 20 µs for some milliseconds, and an idle thread sleeps 3 µs at a time as it looks for work.
The roofline's kernel avoided that with raw system calls and one loop, which a slow write would block. A timer slack of 1 ms stretches those sleeps with no change to the code.
It must be set before the runtime's threads exist, and `AllThreadsSyscall` is refused in a build that links libc, so an edge executes itself once more.

| ns a span, reference | Usual slack | 1 ms |
|---|---|---|
| 34 processors | 5,295, 5,260, 5,090 | 4,842, 4,940, 4,592 |
| 4 processors | 4,958, 5,012, 5,327 | 4,725, 4,592, 5,130 |

Acknowledgements did not change: p50 13.5 to 13.9 ms, and p99 25 to 26. We had expected fewer processors to save 300 ns. The difference is within the noise.

**Too few processors were the spike at each seal.** On two cores, a shard, two merges and the fingerprints' encoding held all four, at low priority.
Five edges, each pinned to two cores, took 500,000 spans/s in windows of 20 s:

| Spare processors | p99 in the second after each seal, ms | p99 of the run, ms |
|---|---|---|
| 2 | 160 to 171, 136 to 167, 130 to 695 | 109, 58, 420 |
| **6** | 45 to 58, 41 to 43, 40 | 31, 40, 58 |

The host was busy in the first and last runs, and the last with two fell behind. A spike of about 100 ms remains at the commit.
On separate 2-core machines we first blamed one sync of 120 MB of fingerprints, and files are now synced a megabyte at a time. Whether that helps is not known.
The spikes that remained there, 120 to 200 ms, came when the host throttled a machine that was using all of its quota, which no priority inside it can mend.

The heap used to grow to twice the most that was live, which was 6 GB on an edge. Nearly all of it has no pointers, so it now grows by 1 GiB, or by what has.

## A lone holder

A writer refuses requests once only its own copy has been synced for 400 ms. In a rolling restart of three edges, one is away and its senders reconnect to the
other two, so a short stall of the one remaining holder looked like being cut off. In the simulation, stalls of 1.2 s refused 295 appends of 1,029. The silence of one holder now counts after 2 s.

## Not done

- **Reading sockets on a beat** came [later](beat.md).
- **A longer beat.** 20 ms would save a quarter of the syncs, but separate machines have no latency to spare.
- **Fewer sockets and watches in large regions.** Every shard reads from every writer and needs every cut, so both grow with the square of the nodes
  whatever the transport. At 80 edges that is 330 sockets a node, and 1 MB/s from etcd. HTTP/2 between nodes would about halve the sockets.
