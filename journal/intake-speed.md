# The speed of intake

## The problem

The whole edge should spend under 5 µs of CPU on a span, and every byte of every request passes through intake. `BenchmarkServer`
runs a one-core server in a process of its own and feeds it what one of five edges gets from a reference region.

The first version (`1dbceb4`) took 2.3 µs a span, and 3.7 µs with 50-span batches. With those, its profile was 44% gunzip, 25%
encoding, 16% the walk, and the rest gRPC and the runtime.

I had expected gRPC's cost for each request to dominate small batches, and had planned a rival that spoke gRPC over `net/http`.
At about a seventh of the time it was not worth building. Plain HTTP later measured the same as gRPC.

## Gunzip

| MB/s (`BenchmarkInto`) | Reference | Small batches | Fat |
|---|---|---|---|
| klauspost/compress (`1dbceb4`) | 536 | 432 | 500 |
| Buffer to buffer (`f157ec4`) | 1,622 | 928 | 1,339 |

The library streams: it reads a byte at a time through a reader, and writes through a 32 KiB window. We always have the whole input
and a buffer for the whole output, so we can load 8 bytes at a time and copy matches in 32-byte pieces. The fast decoders that
I know of are in C, and we use no cgo.

This is about 450 lines of our own where a library would do, which needs its reasons. It was the largest single cost. A mistake
cannot silently change data, because gzip's CRC-32 checks every result. It is tested against `compress/gzip` on every one-bit change
and every truncation of a request, and 2.3 million fuzzed inputs found no difference. The library later [caught up](gunzip.md), and ours was deleted.

## The bytes of a frame

I had reckoned on 70 bytes a span. Plain records came to 110, since ids and times alone take 45. Each byte is then sent to two
peers and written three times.

| | Bytes a span | To compress, ns | To decompress, ns |
|---|---|---|---|
| Plain | 114 | | |
| **S2** (`94e61b3`) | 61 | 119 | 39 |
| S2, "better" | 59 | 254 | |
| zstd, fastest, without entropy coding | 55 | 426 | |

I was about to write deltas by hand: against the last span of the same trace, and against a template for each operation. By
arithmetic they would have reached about 76 bytes. One library call did better, as it finds both kinds of repeat. Slices stay
plain: a shard of a large region gets too few spans of each frame for them to repeat.

## Smaller steps

- **Cache misses in the dictionary** were half of encoding. Loading the slots of the next 64 spans in a loop without branches lets the
  misses overlap. Together with a hash table for the values seen once, this paid for most of S2: encoding went from 556 ns to 587.
- **The walk** went from 407 to 326 ns when a span's short attributes got one loop of their own. Hashing is now about 40% of it.
- **pdata writes fields last to first**, so everything from a Collector has each value before its key, and the resource after its
  spans. I had meant to hash each attribute's raw bytes in one call. That would have given two codes to each attribute.

## Result

Old and new ran at the same time, three times, on a machine with a load of 20 to 50.

| µs a span | `1dbceb4` | `fc4ecbe` |
|---|---|---|
| Reference | 2.54, 2.35, 2.38 | 1.52, 1.72, 1.62 |
| Small batches | 3.79, 3.87, 4.06 | 2.66, 2.92, 3.07 |

The newer figures include S2, whose gain lies outside this benchmark.

## Left

- Small batches compress worse and start with cold caches, so each part costs more. No one part stands out.
- JSON takes 11 µs and 69 allocations a span, as it goes through pdata and then the walk. A direct transcoder would be a second
  decoder to keep right, for a form that few busy senders use. We [built one later](otlp-json.md).

# Second round

The walk, encoding, cutting and decoding slices, and expanding records took a third of an edge's CPU, and the aim was to cut that by 40%.
**It was missed: they fell by about 15%**, and [going back to a library for gunzip](gunzip.md) gave some of that back.

## Measuring on a busy machine

The load was 40 to 180 on 32 vCPUs, and one binary's times varied twofold. Running old and new at once, pinned to the same core, and
taking each thread's CPU time, made the ratios repeat to about 10%. It also empties the caches now and then, as an edge does. For the figures
below we also wrote through 3 MB before each request, and used 16 s of the reference traffic and 8 s of small batches.

## What was tried

| Idea | Result | Kept |
|---|---|---|
| Recognise an attribute that came earlier in the request by one hash of its bytes (`7332c47`) | The walk gained nothing. Encoding fell from 682 to 535 ns, as it looks each distinct attribute up once | Yes |
| Stop trying at a place in the span that keeps missing | With every value unique, the walk was 48% slower than before; now it is 20% slower | Yes |
| Size and zero that table for each request (`4d51975`) | With small batches the walk fell from 1,039 to 776 ns | Yes |
| Group a frame's records by trace (`7332c47`) | Slices went from 119 to 108 bytes a span, and cutting them from 129 to 95 ns | Yes |
| A free stack in the arena, and loading 32 traces' chunks ahead (`ce279a4`) | Gathering spans into traces fell from 316 to 249 ns (`BenchmarkAssemble`) | Yes |
| A small cache of the service's keys (`ef6a95f`) | With every value unique, encoding fell from 592 to 499 ns | Yes |
| Leave profiles out of S2 (`37922a1`) | Real profiles take 12% more bytes in a segment. S2 took 2.0 s of an edge's 43 in a region of three, and 0.7 s in one of thirty that had the same spans for each edge and a tenth of the profiles | Yes |
| A bit filter before the dictionary, to spare unique values their cache miss (`7332c47`, removed in `a7d8578`) | 542 ns with it and 543 without | No |
| Reading a record's codes without branches | 121 ns against 90 on astronomy-shop: each code then waits for the length of the one before | No |
| Loading a trace's chunks before reading them | 453 ns against 464 | No |
| Profile-guided optimisation of this path | 1,632 ns against 1,623 | No |

I expected recognition to halve the walk. But two short hashes have few branches, while a hit or a miss is a branch that cannot be predicted,
and it waits for the hash and for the table. A profile of real edges then showed what the warm benchmark had hidden: with 50 spans a request, every
line of the 32 KiB table was cold, and that one look-up took a third of the walk.

Two larger designs were only reckoned. **A template for each operation** would stand for its constant attributes, but only 5 of the reference
workload's 15 are constant, and each writer would have to learn which. **Hand-written deltas within a trace** could replace S2, which costs about
330 ns a span in a region of three. Without deltas a frame grows by over 30 bytes a span, and we estimate that a byte costs up to 13 ns to send
and store three times. Each would save a few percent of an edge, for a second compressor of our own.

## Second round: result

From the request to the expanded span, without gunzip (`BenchmarkPath`), in ns a span:

| | `b55f1b1` | After |
|---|---|---|
| Reference | 1,655; 1,640; 1,500; 1,461 | 1,446; 1,504; 1,247; 1,187 |
| Small batches | 1,970; 2,192; 2,008; 2,008 | 2,018; 1,942; 2,065; 1,879 |
| Every value unique | 1,097 | 968 |
| astronomy-shop | 911 | 829 |
| hotel-reservation | 297 | 256 |
| trainticket | 243 | 203 |

From the socket to the frame (`BenchmarkServer`), old and new at once on the same four cores, in µs a span:

| | `b15f956`, with our own gunzip | `ef6a95f` |
|---|---|---|
| Reference | 2.12, 2.03, 2.08 | 1.89, 2.01, 1.91 |
| Small batches | 3.70, 4.09, 3.19 | 3.95, 4.07, 3.58 |
| Fat | 4.80, 6.92, 6.05 | 5.31, 6.91, 6.50 |
| [JSON](otlp-json.md) | 17.9, 12.3, 17.8 | 9.3, 5.5, 6.2 |

**Small batches and fat spans did not improve**, and are about 6% worse here. With fat spans, inflating is about 60% of
a request's CPU. With small batches, gRPC's own reading and writing took 18% of three edges' CPU, about 130 µs a request, in system calls, headers and waking
goroutines; we saw nothing there to tune.
