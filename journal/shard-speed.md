# The shard: flat batches, and looking up as little as possible

## The problem

From the slice that it pulls to the chunks that it hands on, a shard took 2,400 to 2,600 ns a span, where the budget for it and the owners together is 500.
The profile was cache misses, one after another: each span was expanded into pointers to its operation, row and pairs, and each step then followed them
and looked something up by hash. One trace of 20 spans is too little work for such waits to overlap.

`BenchmarkWindow` in `edge/shard` times one of three shards of the reference workload over its second window, with huge pages. All figures here are ns a span
from it or its profile, on a machine of 32 cores at a load average of 50 to 170, where equal runs differ by 10% and a miss costs about twice what it does on
an idle one. Rivals were run at the same time. We had no idle machine.

| Step | Before | After |
|---|---|---|
| Gather, and load a trace that is due | 340 | 120 |
| Unpack, with rows | 770 | 250 |
| Duplicates, with their file | 150 | 50 |
| Values | 570 | 210 |
| Rows, links, timing, the tree's log, the memory of pieces | 450 | 230 |
| Chunks | 130 | 30 |
| **All** | **2,380** | **850 to 960** |

"Before" by step is from a whole edge's profile. Unpacking gained by the new format of records too. **The aim of 400 is missed.** What is left is mostly misses that we could not avoid: about eight for each span, at 12 to 25 ns each when they overlap.

## Two steps, and a batch between them

On arrival a shard copies each *run*, some spans of one trace, as it is. When traces are due, about 130 spans of them are unpacked into a `span.Batch`: skeletons of one cache line, and
values as 4-byte numbers. A `span.Catalog` gives those numbers once for each entry of a dictionary, so every later table is an array. Each step first loads what it will need in a short loop.

Batches of 512 spans took 10% longer than those of 128; 64 and 192 were like 128. We had sized them for a second-level cache of our own, which a busy machine does not give.

The catalog outlives windows, or each would pay for its rows again. After two windows it had 1.35 million values, of which a window used 190,000: the rest were first sightings of ids.
It now starts anew when a window used under an eighth of it, which holds it to about 250 MB. The next window then derives every row again, for 90 to 180 ns a span.
We had hoped that denser numbers would pay for that, but they gained under 40, so the first threshold, a quarter, was too eager.

## Gathering

| Design | Arrival and loading | |
|---|---|---|
| A map of traces; cells of 256 bytes from a stack of free ones; a copy for each span | 340 | |
| An open hash table; a copy for each run | 155 to 175 | A trace's cells lay anywhere, so following its chain missed at each |
| **The same, with cells and slots handed out in rising order** | 80 to 120 | What comes together lies together. It costs an eighth more memory, and gives back a peak |
| A plain log, with pages freed when nothing points into them | not built | One orphan or long trace keeps a page for up to 80 s, so it needs copying, and shedding could not free a known amount |
| Logs by partition, swept every 10 s | not built | Traces would wait 10 to 20 s and not 10, so half as much memory again, which small nodes lack |

## Duplicates

A hash table of all the window's fingerprints cost 110 to 145, even with its misses overlapped: probes that cannot be guessed, and doubling. But a span can only be a duplicate if its
trace came before, or if it shares an id with another of its trace. So fingerprints are appended to a log, and only traces are looked up. A trace that comes again has its earlier fingerprints put in a small index.
That takes 15 to 20, and sorting at the seal 15 to 25. If every trace comes again, as when all ids are zero, it is the old table plus the log.

Scattered resends used to land on the seal and each read a block of an old file, as they came in no order. Traces that must be looked for in files now go last, in order of time, so a seal reads each block once.
In `TestScatteredResendsReadEachBlockOnce` that is 2,800 reads and not 6,600; the gap grows with the number of resends. Resent traces that are whole are checked each second, and may still read a block each.

## Values

(This was later [replaced](values-once.md).) The record is what it was: what differs from the row's last span. The row's state is now one or two cache lines of numbers, and the comparison has no branch.

| Change | Result |
|---|---|
| A key's digests are logged only once one of its values has come by name in 8 traces. One first sighting used to be enough | 18 million digests a window became 0.8 million. An id's rare named values now say that their counts are not exact |
| Codes are given in the order of first use in a window | Half have one byte, and nearly all the rest two |
| With those two, no S2 around chunks | 28 bytes a span, where it was 45 before S2 and 32 after. It saves 100 here and 40 at the owner |
| Load every value's entry ahead, or only those that changed | 258 and 243, against 224 without. The loop has too many instructions for each miss |
| Three passes over the batch: compare, define, write | No gain |
| Put off definitions to the batch's end, and load their texts together | No gain in two pairs of runs |
| Hold each slot's spans until there are 8,000, and work on that slot's tables alone | Not built. By counting misses it would gain 45 to 70, for 50 MB |

Passing a writer's codes through unread would spare the two look-ups that cost most, here and in unpacking: about 170. Each owner would then need each writer's
dictionary, which grows with the square of the nodes, and 20 bytes of digests a span would cross the network. With codes numbered by service, so that an owner gets only its own, **it is the design to try next**.

## What grows with the nodes

Admitting a row, naming it to its owner and defining values cost once for each shard and window: about 80 ns a span with three shards, and 180 with six on separate machines.

## After a node dies

On six small machines, the tenure that replayed a dead node's partitions shared its core with one that had sealed and was reading the next window, and the commit took 74 s.
A tenure that has sealed now rests for up to 30 more cuts while another on its node has not, if the node has no core for each.
