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
and every truncation of a request, and 2.3 million fuzzed inputs found no difference. The benchmark keeps the library beside it, so
it is easy to see when the library catches up.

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
  decoder to keep right, for a form that few busy senders use.
