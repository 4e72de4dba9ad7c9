# A beat that lengthens while answers are in time

## The problem

Sockets, disks and the scheduler took 1,250 ns of an edge's CPU a span, and the aim was 700. **It is missed.** A longer beat saves 110 to 270 between seals.
A full benchmark still had 1,242, on a disturbed machine: it sent 185 bytes a span between nodes where it had sent 141, and its p99 of 861 ms will have kept the beat short.

`perf` split that time in three edges at 500,000 spans/s, over 8 s without a seal and less page faults. They had 12 cores of a VM whose other cores were very busy.
Each cell is two runs, which alternated. The beat was fixed for this experiment.

| ns a span | Beat of 15 ms | 25 ms |
|---|---|---|
| Segments: writes and syncs | 263, 261 | 168, 167 |
| Segments: sending and receiving, with TLS | 306, 352 | 286, 269 |
| Senders: sockets, HTTP and admission | 284, 278 | 212, 199 |
| The scheduler, its monitor and the beat | 249, 238 | 215, 188 |
| The ring | 110, 80 | 89, 86 |
| **All, with the rest** | **1,291, 1,287** | **1,044, 988** |
| Inflating, which should not change | 413, 398 | 378, 345 |

[An earlier try](beat.md#what-gained-nothing) had found no gain in a beat of 22 ms. It had one run of each, and only the total, which varies by more than this.

## The design

A fixed beat of 25 ms would be wrong on separate small machines, whose p99 is near 50 ms already. It would also slow a sender that waits for each answer before it sends again.
So each edge chooses its period, from 15 to 25 ms.

- It grows by 50 µs on each beat for which something came in the last third of the period, and shrinks as much on any other. Senders that wait for answers come early in a period, so they keep it short. So does a quiet edge.
- It shrinks by 5 ms if a beat's commit ends over 40 ms after its period began. So at most one beat in 100 is that late, unless the period is at its least.

| Tried | A quiet second's p99 | |
|---|---|---|
| Always 15 ms | 21 to 26 ms | |
| Up to 30 ms, late after 42, senders first read 5 ms before the beat | 27 to 39 ms | It settled near 21 ms, and took 1,303 and 1,112 ns against 1,433 and 1,148. The first reading's work no longer fitted its 5 ms, so that is now a third of the period |
| Up to 30 ms, late after 45, shrinking by 3 ms | 34 to 48 ms | Too near the target: any disturbance passed 50. By arithmetic, 25 ms has four fifths of this gain |
| **Up to 25 ms, late after 40** | 25 to 39 ms | A run of 90 s with two seals of 30 s windows had a p99 of 38 ms in all |

The final design then ran in turn with a fixed beat of 15 ms, three times each, in the same way as the first table.

| | Always 15 ms | 15 to 25 ms |
|---|---|---|
| Sockets, disks and the scheduler, ns a span | 1,280, 1,267, 1,329 | 1,109, 1,161, 1,064 |
| Inflating, which should not change | 389, 372, 390 | 368, 337, 344 |
| The edges' whole CPU time, with page faults | 5,698, 5,715, 5,940 | 5,505, 5,508, 5,100 |
| Acknowledgement p50, ms | 13, 14, 13 | 15, 16, 15 |
| Acknowledgement p99, ms | 29, 37, 29 | 37, 35, 33 |

Inflating fell by 5 to 12% too. Either larger bursts keep the caches warmer for all work, or that much of the gain is noise.

**Cost.** The median acknowledgement takes 2 to 5 ms longer on fast machines. Slow ones gain no CPU.

## Smaller changes

| Change | Why | Measured |
|---|---|---|
| A node with a host name calls itself without the network | It compared that name with the address that it had bound. On four separate machines, each sent itself 1.5 GB in 7 minutes | Not afterwards |
| Frames that have left the memory are read past the page cache | On those machines shards lag during a commit, and these reads took 2% of the edges' CPU, or about 150 ns a span | All reads of files fell from 2.6% to 0.6%, in a later run on five such machines |
| The ring's index of terms is written past the page cache | Fresh pages for it took 12 to 26 ns a span | Not afterwards |
| `fdatasync` in place of `fsync` | A header's sync need not save the file's times, which on most file systems takes a commit of their journal | No gain on ext4 without a journal |
| Appenders and readers of scratch data reuse their memory; uploads go in writes of 128 KiB | They made about 1.7 of the 9.8 GB that a flooded edge allocated in a minute | Not afterwards |

## What gained nothing, or was not built

One thread's CPU for a commit of 128 KiB, which is a write, a sync, the header and a second sync. It is the mean of 250, with all ways in turn.

| Way | µs |
|---|---|
| `fsync`; `fdatasync`; `RWF_DSYNC` | 175; 172; 166 |
| After `fallocate` | 163 |
| Into a recycled file | 144 |

- **Recycled files** would so save about 20 ns a span. The trailer that stands in for a damaged header would no longer be at the file's end.
- **Three processors in place of 14** gave 1,165 and 1,070 ns, but inflating fell as much in the second run, and the first had a p99 of 408 ms.
- **A pool of low-priority threads.** Each computation makes a thread and ends it, which I expected to be much of the time that no profile shows. It is 2 to 7 ns a span.
- **A CRC with AVX-512.** The one library that has it leaves it off, as no faster. Ours takes about 45 ns a span.
- **TLS in the kernel** could save most of the 80 ns of encryption and some copies. The kernel that we had lacks it.
- **Slowing bulk transfers while acknowledgements are late.** On separate 2-core machines the worst seconds are the first four after a seal, with a p99 of 140 to 660 ms.
  A limit low enough to matter would lengthen a commit that already takes 22 s there. An imitation of those machines on one host starved its own load generator, and showed nothing.

## What is left

No function has over 85 ns, and that one is `memmove`, from twenty callers. A whole window adds about 100 ns for stored files and 80 for the merge's calls.
Most of the rest goes by bytes, so it falls only if records, keys and fingerprints shrink.
