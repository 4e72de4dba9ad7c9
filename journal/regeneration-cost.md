# What regeneration costs, and cheaper searches

The figures here were measured on b28d206d.

**The problem.** A core regenerates about 200,000 spans a second, and the aim is a million. A search for 20 traces spent 63% of its time dealing blocks, of which it then showed five trees each.
Searches are now cheaper. **Regenerating a whole model is no faster than in 732badbd.**

All figures are CPU time on a busy shared machine, where repeats differ by up to a half. Models are of 150,000 spans/s and 800 services, unless it says otherwise.

## A small block for searches

A block is dealt whole, and a busy entry's ordinary trees fill blocks of 262,144 spans. A search passes over large blocks once it has dealt `thrift` spans. Lowering that alone would leave it only
the small blocks of such an entry, which hold its slow trees. So a large group now puts every n-th ordinary tree into a block of about 2,000 spans. That costs 35 to 45 kB, or 0.3% of a model.

| One search for each of 60 services, in ms: median; p90; worst | Reference | Fleet |
|---|---|---|
| No such block, and a `thrift` of 300,000 | 24; 207; 621 | 16; 262; 1,356 |
| With it, and 40,000 | 18; 75; 302 | 16; 57; 439 |

The median duration of the roots found stayed within 7%. The two changes were not measured apart. Making all blocks that small was not built: we estimated over 1 MB more for a full minute.

## Where a whole model's time goes

Of 5,000 ns a span on the reference, with traits and grades still in the format:

| Step | ns |
|---|---|
| Dealing durations and starts | 1,080, of which 610 fit children to parents and 210 meet the counts of spans after the root |
| Dealing values, and putting them on spans | 1,250 |
| Making the guide, once for each model | 760 |
| Reading groups and tables of values again | 400 |
| Go's collector | 400 |
| Joining pieces and placing them in windows | 90 |

`regenerate` then writes 1,370 bytes of JSON for each span, which takes about 1,700 ns besides the system calls.

We had expected the two searches to be most of the time, and planned to replace them with one pass. They are a sixth of it on the reference, though they take about 3,000 ns on fleet and messy. And the gates need them:

| Without grades | Outside the parent, points (gate 1) | After the root, points (gate 5) | Critical path (gate 0.03) |
|---|---|---|---|
| Fleet, with both searches | 0.32 | 2.8 | 0.009 |
| Fleet, with an eighth of the first and none of the second | **1.36** | **7.6** | 0.019 |
| Fleet, with neither | **5.26** | **6.9** | **0.035** |
| Reference, with neither | **1.32** | **40.6** | 0.016 |
| Messy, with neither | 0.94 | **23.5** | 0.021 |

The second row would serve call trees, which only need the critical path. It doubles their error, so it was not taken.

## Against 732badbd

| CPU-seconds, in three alternating runs | 732badbd | Now |
|---|---|---|
| `regenerate`, astronomy-shop, 64,151 spans | 0.45 to 0.61 | 0.43 to 0.56 |
| `regenerate`, 1.2 million spans | 9.3 to 13.5 | 9.6 to 11.5 |
| `export --errors` of a million spans, at the center | 4.7 to 6.8 | 4.1 to 6.1 |
| `export` of all of them | 6.5 to 7.8 | 7.1 to 8.0 |

At these sizes every tree is now timed and nothing is searched, yet the time is the same. So the next steps are in values: keep each value's JSON once, derive a span's row once for each class and not for each span,
and write lines on other cores than the one that assembles traces.

## Less work for each span

These changes leave the traces the same, byte for byte, which a checksum of 6 million spans confirmed. **A core now regenerates 340,000 spans a second, or 230,000 with their JSON. That is still far from a million.**
The model has 100,000 spans/s of the reference and 800 services. Both builds ran side by side, on one core each and with the guide already made, which takes another 1,100 ns a span.

| ns a span | Before | After |
|---|---|---|
| Traces with their values | 3,140 | 2,950 |
| With their JSON | 5,460 | 4,270 |
| Fleet with its JSON, on a busy machine, and before the line had one buffer | 9,400 | 7,520 |

The changes were timed together. The JSON of recent attributes is kept by their hashes. A line is built in one buffer, where each scope had one of its own that was often regrown. A span's row is derived only if the values that decide it are new to its row.
The search's inner loop is written out, skips tails and aims in the cells that have none, and prefetches its partners.

At first the kept JSON was checked by comparing each pair with the one that made it. That cost 210 ns a span, since each range of services has its own copy of a tenant's text.

**Why a million is out of reach of this design.** On fleet the two searches alone take 5,000 ns a span. They run until their allowance ends, and the gates need that allowance. Keeping every span's start would end them, for [8.6 MB](real-starts.md) more.
Of the rest, dealing values and putting them on spans takes about 1,300 ns, mostly in cache misses on the eight or so factors of a class. A hand could list each seat's pairs while those are in the cache. We expect 200 ns from that.

## The commands

`fit` had become 4 to 12% costlier than in 732badbd, since all trees of a small model are now timed. It now finds requests in its input eight bytes at a time, reuses their copies, and unpacks each span once, not twice.

| Three alternating runs on 8 cores: seconds; CPU-seconds | 732badbd | Now |
|---|---|---|
| `fit`, Zipkin's capture | 0.06 to 0.07; 0.13 to 0.16 | 0.06 to 0.07; 0.16 to 0.17 |
| `fit`, astronomy-shop | 0.33; 0.76 to 0.81 | 0.31 to 0.34; **0.78 to 0.95** |
| `fit`, 575,000 spans | 2.3 to 2.4; 5.6 to 5.8 | 1.7 to 2.2; 4.9 to 6.0 |
| `regenerate`, Zipkin's capture | 0.04 to 0.05; 0.05 to 0.07 | **0.05 to 0.06; 0.09 to 0.10** |
| `regenerate`, astronomy-shop | 0.29 to 0.32; 0.49 to 0.56 | 0.24 to 0.28; 0.47 to 0.52 |
| `regenerate`, 575,000 spans | 1.4 to 1.7; 3.3 to 3.8 | 1.1 to 1.3; 3.0 to 3.5 |
| `export` of 500,000 spans, CPU-seconds at the center, on a busy machine | 3.9 to 4.6 | 3.2 to 4.0 |
| `export --errors`, likewise | 1.9 to 2.2 | 1.8 to 2.0 |

The smallest `regenerate` is 10 ms slower. We blamed the zstd encoders that every command made at its start, and no longer make them there, but the gap stayed.
