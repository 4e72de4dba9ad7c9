# Shapes, and where they are counted

## The problem

A region-minute is 30 million spans in 1.5 million traces, with about 145,000 shapes and 100,000
operations. Shapes must be exact, the whole model should take under 19 MB, and the edge has about 1 µs
a span for fitting, merging and encoding. Figures below are from the reference workload, seed 1, as CPU
time on a busy shared machine, so they vary by a third from run to run.

## Shards log, ranges count

The design had each shard keep tables of shapes and cells, and the merge add them up. I did not build
that. A shard would pay a cache miss or two for each span, and with 80 shards its tables would hardly
be smaller than its spans. Worse, every choice (how wide a band is, what is rare) would have to be made
before the counts were known.

So a shard appends each tree to a log, in about 7 bytes a span, and the range that owns the entry operation
counts all shards' trees, one entry at a time (3f47173). With the raw trees in hand, it can band them by
the region's percentiles, find culprits, and count again at a coarser rung. The model does not depend on
the number of shards. The costs: partial models do not shrink as traffic grows, and the counting falls
after the seal, where it adds to data age.

| For 30 million spans, without attributes or profiles | CPU |
|---|---|
| link, time and log (shard) | about 9 s, spread over the window |
| read the logs (range) | 1.3 s |
| find paths, shapes and cells | 3.5 s |
| encode | 1.6 s |
| assemble, on one node | 0.4 s |

One entry can hold most of the traffic. Splitting it over ranges by trace id would repeat its cells in each.
It is split by duration instead, once it passes 1/32 of a shard's spans. The busiest range took 0.5 s of a
region's 16 s.

## Shapes are cheap; durations are not

I expected shapes to be the hard part, and planned prefix coding of sorted shapes. It was never needed.
A shape is defined where it is first used, and each choice in it is guessed from the last time.

| Section, full minute | Bytes |
|---|---|
| shapes, with their counts | 0.6 MB |
| paths | 0.4 MB |
| timing habits and places | 0.35 MB |
| cells | 7.9 MB |

Paths are cheap because Assemble encodes those of all ranges in one stream, which learns the call graph
once. A new call costs about 2 bytes, and a known one a fraction of a bit.

## What a path must tell apart

A path began as an operation, a status and a window. Two additions came from timing errors:

- **Turns** (96bc96a). A handler that runs `S` beside `X`, and later `Y` beside `S`, had one path for `S`,
  so the two calls regenerated one after the other. Overlapping siblings were 43.2% against a real 44.75%,
  which fails the gate. Numbering each return to an operation gave 44.7%, for 1% more bytes.
- **Leaves** (178c3a4). A client whose server came late has no child, so dealing gave it the shortest card of
  its cell. Childless spans now have their own.

A tree that is alone in its group gives every span its own path (83f91a9). Before that, the 957-span trace of
zipkin-production had 10.4 to 13.1% of its children outside their parent, depending on the seed, against a real
9.69%. Now it has 9.69% on each of eight seeds.

## What did not help

Predicting a cell's median from its parent's less the usual nanoseconds, with a flag to choose between that
and the path's usual median: 1,922 kB against 1,927 kB. Not kept.

## Making it cheaper

The aim was 40% less CPU for fitting and merging trees, and it was missed. Fitting, without attributes, went from 390 to 325 ns a span
(8baa1b0; old and new side by side on an overloaded machine). Counting a span's operation had been 40% of it: two cache misses, one after the
other. Loading a trace's slots first overlaps them. The same trick for the memory of recent traces only moved the miss.

Merging did not get measurably quicker. Of 6.5 s for 15 million spans, entropy coding takes 1.2, reading the logs 0.9, paths 0.6, cells 0.5 and
shapes 0.4, and no line takes over 2%. Pricing the trees' coarser rungs is an estimate from counts, and does not show in the profile. Chunks of ten times
the size saved 0.5% of the bytes, and were not kept.

With many shards the bytes of partial models matter more, as acknowledgements queue behind them. One shard's minute at 50,000 spans/s, without profiles, was 60 MB.
S2 makes that 44 MB for 0.19 CPU-seconds, both ways (62be66e). The quickest zstd made it 37 MB for 0.40, which is more than sending the difference costs.
