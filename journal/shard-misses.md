# From a record to a slot: fewer cache misses, and less work for the collector

## The problem

Gathering, fitting and merging took 2,336 ns a span on reference and 2,803 on fleet, and the collector 197 and 353 more. The aims were 1,400 and 1,900. **They are missed.**

| Ns a span, three edges at 500,000 spans/s, one run each | Reference before | After | Fleet before | After |
|---|---|---|---|---|
| The whole stage | 2,336 | 2,035 | 2,803 | 2,435 |
| Of that, building and coding trees, which changed for other reasons | 354 | 295 | 432 | 381 |
| Unpacking | 321 | 274 | 403 | 334 |
| Logging values | 205 | 158 | 263 | 207 |
| Reading values at the owner | 192 | 149 | 212 | 149 |
| Counting values | 346 | 322 | 454 | 412 |
| The collector's marking | 197 | 72 | 353 | 76 |
| Peak memory of an edge, MiB, with no tight limit | 4,633 | 5,941 | 4,654 | 6,762 |

The rows below the first are from the runs' profiles. Counting values hardly changed, so some of each gain is the machine. The reference run lacks the last five changes below, and the fleet run the last three.

## What a miss costs

A small C program on the same 32-vCPU AMD EPYC VM, while that was busy, in ns for each random load:

| Table | Each waits for the last | 128 in a short loop | Added to 23 ns of other work by such a loop | By a prefetch one batch ahead |
|---|---|---|---|---|
| 4 MB | 128 | 5 | 11 | 5 |
| 256 MB | 185 | 14 | 19 | 7 |

So the third-level cache is of no use there, and one dependent miss in 15 spans costs 10 ns a span. Counters showed where the rare, slow paths were. For the 10 million spans of one shard's second window:

| | Reference | Fleet |
|---|---|---|
| Sizes of messages that came as digests, which the owner then looked up | 4,411,000 | 5,650,000 |
| Texts that came inline, nearly all ids and sizes, each entered in the catalog | 1,328,000 | 1,259,000 |
| Shapes that were inline or new to a writer's dictionary | 217,000 | 391,000 |
| Forms defined | 236,000 | 410,000 |

## What each change gained

`BenchmarkWindow` in `edge/shard` ran old and new builds at the same time, at a load average of about 100. Its totals differ by 10% between equal runs, so each figure is the change in the functions concerned, from one pair of profiles.
It logs a hash of the merged slots, which only the first four changes altered. It does not give its shard a share of the region, so it overstates the exact times in chunks.

| Change | Ns a span | Cost |
|---|---|---|
| Sizes are integers from the writer to the owner, with no digest and no number | In a running edge: `watch` 58 to 22, `resolve` 34 to 11. Chunks are 3.2 bytes smaller | |
| A key whose texts are mostly new has them spelled in the chunk, and kept out of the catalog | With the first, `NumberText` 52 to 7, for 13 in its place. With the next, chunks are 1.6 bytes smaller | A second way to log a text |
| Forms share their lists of keys and variables; the owner reads forms' numbers ahead, and prefetches | `readSpan`'s own time 72 to 30 in a running edge | |
| The learner of shared keys keeps a row's keys side by side | 36 to 9 | |
| Prefetches in place of loops of loads, for templates, forms and rows | About nothing: the time moved into the prefetches | Two instructions of assembly |
| Prefetch the filters of traces, the arena's next cells and the ends of the trees' logs; slots' buffers outlive their window | Together, the shard went from 1,153 to 976, and from 136 allocated bytes to 112 | |
| Rows and shapes are one object each, and the heap has room for eight times its pointers | The collector's row above. We did not time the two apart | 1.3 to 2.1 GiB, if `memory_bytes` allows |
| Prefetch new shapes and forms in stages; keep the memory for sorting fingerprints | On fleet: `template` 151 to 126, for 8; `open` 50 to 34; sorting 46 to 37 | |
| Texts are interned together, and a repeated one is sent once | Within the noise. 0.5 bytes | |
| Prefetch a range's items, and end a slice's block after 1 MiB | Not timed | |
| Timelines are counted in a table of 256 kB | 28 to 14 | |
| Prefetch a cell without slicing it, as Go's check for nil is a load | Loading traces 33 to 26 | |

The filters of a late trace's blocks are now prefetched too, and a large node asks for huge pages on 8 GiB of its heap, not 4. We timed neither.

**A regression on the way.** Integers were looked up in the table of usual codes like any code, and so touched all of it. That line took 48 ns until they were masked.

## What gained nothing

The first three are in [a patch](shard-misses.no-gain.patch).

| Tried | Result |
|---|---|
| Copy a span's unchanged variables in one loop, and read only the others | 42 and 9, against 49. The time is a load from the usual codes, and not the 70 instructions for each variable |
| Prefetch the next batch's cells between the fingerprints of this one | 19 and 23, against 40. It still had the check for nil |
| Prefetch each small service's sketches and set of keys | 174 against 169 |
| Collect runs of spans for the timelines, and look up 32 at a time | 33 against 31 |
| Batches of 320 spans | 1,161 against 1,162 |

Our wrong guess was that a real prefetch would make an overlapped miss nearly free. Prefetches now take 64 to 119 ns a span themselves. They pay only where they replace a dependent miss.

## What we did not build

| Option | Why not |
|---|---|
| Only skeletons travel, and the other values stay at the writer | It had to promise 500 ns. All that it could save is reading variables, logging them and the owner's reading, which are now 404 on reference and 441 on fleet. Four of a span's nine variables are shared, and would travel anyway. The rest would still need logging at the writer, and there nobody knows which spans are duplicates, or who called them |
| Count shared values once for each run | Causes need each span's duration beside its value, so only reading, filling and grouping would shrink. We reckon 50 ns |
| Leave a run's unchanged values out of a chunk's records | We reckon 3 bytes of 49, for no less CPU |
| Code the derived counts only when a plan keeps them | 26 to 37 ns now go into a block of which only the checksum is sent. But a plan keeps them in an overload, which would then count every service again |

What is left is flat: no line of the stage takes more than 23 ns. On fleet about 250 are for shapes and rows that a shard meets for the first time, or for the first time in a window, and should fall in a long run.
Next we would keep forms and their words defined from one window to the next, for about 120 ns by the profile. An owner that takes over a slot would then have to ask for them.
