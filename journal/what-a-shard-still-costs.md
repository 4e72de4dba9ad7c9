# What a shard still costs

## The problem

In three edges at 500,000 spans/s, at 8d773cc6, a shard took 1,440 ns a span from the log to its chunks on reference, and 1,970 on fleet. The kernel for it and the owners together takes 240.
The aim was to save 700 on both. **That was missed by far: the changes below save about 100 to 160 on reference, and 170 to 230 on fleet.**

| ns a span, in that profile | Reference | Fleet |
|---|---|---|
| Cutting slices, at the writer | 72 | 73 |
| Definitions, and gathering runs | 95 | 123 |
| Unpacking, and of that the first spans of shapes | 250; 53 | 378; 152 |
| Duplicates | 74 | 71 |
| The rules for layers | 73 | 103 |
| Values | 211 | 242 |
| Shared values, and their learner | 109 | 126 |
| Keys, and of that their signs | 95; 44 | 282; 236 |
| Chunks, and the seal without its traces | 65 | 80 |
| The rest: rows, linking, timing, the tree's log | about 400 | about 490 |

## Method

`BenchmarkWindow` now takes `-variant` and `-workload-seed`, and logs a hash of each window's chunks and fingerprints. **Every change that was kept leaves both the same, on both workloads.**
Two to four builds ran at once on one core, with huge pages, and the figures are their user time. The machine was busy: one build took from 790 to 1,260 ns within half an hour, so only figures of one run compare.
Each figure is one such run, and differences of under 10 ns are noise. The benchmark's kernel time was left out, since faults of huge pages took from under 10 to 210 ns a span in equal runs.

`perf record -e cpu-clock -F 8000` gave the time of each instruction, which Go's profile is too coarse for. These machines have no hardware counters.

## The limit

A dependent load took 160 ns from any table of 2 MB or more, so the third-level cache is as good as absent. Independent loads from 16 MB or more took 12 to 14 ns each.
With 12 services at a fifth of the rate, nearly all tables fit the cache. **The benchmark then still takes 560 ns, where the full workload took 845 on the same core.** So two thirds of a shard's time is instructions and wrong guesses of branches,
and even perfect prefetching could not have reached the aim. We had expected the opposite.

## What was kept

| Change | Gain in ns a span |
|---|---|
| A request's sign is remembered by its form, for the spans whose URL is opaque or absent. Looking for a path went through all attributes six times, at three misses each | 69 on fleet |
| A batch's gists are looked up once, so asking for one is an index | 9 |
| The learner of shared keys works in four loops, whose misses overlap. The catalog has a pair's hash in the value's own entry | 15 |
| The links of 64 pending traces are followed together. Slabs are slices, as each check of an array's pointer for nil loaded the slab's first cell | 14 |
| A timeline's latest counts are kept by the service's place. By hashes, about a fifth of the services pushed each other out. A row's entry no longer straddles cache lines | 25 |
| `prefetch.Each` takes a list of indexes, where each call of `At` spilled its caller's registers. And `values.Log.add` is in small functions that keep theirs | 33, and 36 on fleet. The second is only about 5 of that |
| Variables are read in assembly on amd64: 35 instructions each, and not 66. The best Go that we found had 54 | 28 on fleet |
| The misses of numbering a new shape's pairs, and of finding its row's dimensions, overlap | About 20 on fleet |

Where no workload is named, it is reference. Together they gain a little less than their sum.

| All changes | Before | After |
|---|---|---|
| The benchmark, reference | 1,072 | 978 |
| The benchmark, fleet, in two runs | 1,315; 1,080 | 1,087; 912 |
| Running edges, reference: passing traces on | 1,125 | 967 |
| Running edges, fleet | 1,436 | 1,214 |

The running edges were two regions of three side by side on four cores, with fresh seeds, each at 60,000 spans/s of 252 services. One had 8d773cc6, and the other all of main at the time. All four passed `check`.
Each figure is about 400 samples, so it may be off by 5%. **Nothing here was run at the full rate.**

## What gained too little

| Tried | Result: without it, and with it |
|---|---|
| [Fitting each second's traces in order of their root's operation](what-a-shard-still-costs.by-entry.patch). We expected a quarter, from warm tables and branches | 1,228 against 1,220, and 1,367 against 1,334 on fleet. A second has 8,000 traces of 1,200 entries, with 30,000 forms. Even when sorted, a batch of 128 spans had 53 forms |
| [XXH3 of a fingerprint from the span's fields](what-a-shard-still-costs.fingerprint.patch), without the library | 933 against 936, and 1,003 against 997. The profile had promised 18 |
| [Skipping the rules for layers of calls](what-a-shard-still-costs.layers.patch) in traces where no call has a child | 5 and 11 in two runs. Every later rule would have had to respect that test |
| [A loop of its own for unchanged shared values](what-a-shard-still-costs.unchanged.patch) | 998 against 1,003 |
| [Prefetching each template 12 spans ahead](what-a-shard-still-costs.ahead.patch), and not all at once | 1,158 against 1,157 |
| [Loading the entries of 16 defined shapes together](what-a-shard-still-costs.definitions.patch) | 919 against 912, and gathering was the same. It was on main for a while, as we had timed it only with another change |
| Prefetching the Fitter's tables while unpacking, through global variables | 29, and 12 on fleet. `prefetch.Each` saves the same loops without that coupling |
| `PREFETCHNTA`, or `PREFETCHT1` | 37 and 54 slower |
| Batches of 256, 320 and 448 spans | From 25 faster to 27 slower, by the run |

## What stands in the way

The profile is flat. No function has over 6%, and the hundred hottest instructions had 30% together. Beside `readVariables` and the prefetches themselves, the worst two are each 10 ns: following the chain of a giant trace, and the sketches of opaque keys.

| Left unbuilt | ns a span | Why not |
|---|---|---|
| Variables that are never unpacked: a writer's codes pass through to the owner | At most 250, which is all the work on nine variables a span | It is [a new protocol](shard-speed.md#values), and shared values need them too |
| Chunks in memory that is used again | At most 35 | Each is copied into new memory, at 0.7 ns a byte. A chunk's readers would have to be counted |
| Forms that stay defined from window to window | About 50 here | [As before](what-an-edge-still-costs.md#what-stands-in-the-way) |
| One pass over a range for all three slices | At most 40 | Splitting takes two more copies |
