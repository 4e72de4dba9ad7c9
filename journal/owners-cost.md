# What the owners' merge still costs

## The problem

At 500,000 spans/s, the owners and the leader took 1,180 ns a span on reference and 1,250 on fleet, of an edge's 7,200 and 7,600 in the same profiles.
All of it comes in one burst after each seal, so it is also on the path of data age. The kernel for gathering, counting and merging together takes 240 ns.

The aim was to save 600 ns on both workloads. **It is missed by far: about 115 are saved on each, which is an eighth.** A merge also allocates 26 to 31% less.
No work was moved ahead of the seal, so what follows the seal is shorter only by that eighth.

## Method

We saved the chunks that three shards made of their second window, 30 million spans without profiles, and merged them on one thread. [The harness](owners-cost.bench.patch) has both steps.
It takes the slots in twelve lanes, the largest first, and empties the pools between lanes. That is how three edges merge, and with warm pools the benchmark allocated a third less than they do.
It prints a hash of all parts, which shows whether two builds make the same bytes.

The machine's speed varied by 50% with its other work. So both builds ran at the same time on one core, and each figure is such a pair. Equal code differs by up to 3% in a pair, so **a gain under 20 ns is not sure**.
Go's profiler gives only 250 samples a second here. Profiles by line came from `perf`, which the harness converts.

| A quarter of the slots of reference, scaled to a window | |
|---|---|
| Variables a span | 9.2, of which 5.7 are shared with the trees and 2.5 have many values |
| Spans in rows of 512 or more | 88% |
| Segments, and their attributes | 0.7 million, and 11 million |
| Distinct values that are interned | 3.1 million, four fifths of them ids |
| Chunks | 50 bytes a span |

## What each change gained

| Change, in ns a span | Reference | Fleet |
|---|---|---|
| Records are read in batches. Long variables are listed by kind, and each kind has its own loop, with prefetches. An alias is one look-up in its variable's table. A shard's tables are sized once | 54 | Not timed alone; its first form gained 10 |
| A slot's keys, and a group's sites and changes, get their sizes at once. The coder of shared values visits only sites that have keys. A bitmap shows that combinations are too many, before any table is filled. A row's callers are numbered once | 110 | 37 |
| Segments are gone through 256 spans at a time, and the loop that finds periods has no branch for each span | 6 | 9 |
| A counting sort by caller, and percentiles from running sums | 10 | 15 |
| Small segments of one form are joined. With 78 shards it saves 9% | | 12 |
| Small segments are copied side by side, and rows, shapes and precedents are prefetched | 9 | 15 |
| A piece takes 88 bytes in a page, not 152 in a slice that doubles. On `hot` it saves 5%, and a quarter of the allocation | 2 | 4 |

Those are single pairs on a quarter of the slots, and add up to more than the whole. The 110 was taken while the machine was busiest. These three pairs are of half of the slots, before and after all changes:

| | Before | After | Allocated, GB |
|---|---|---|---|
| Reference | 950; 887; 825 | 834; 779; 707 | 3.26, then 2.26 |
| Fleet | 1,050; 910; 937 | 950; 813; 795 | 2.88, then 2.13 |

Two running regions at 100,000 spans/s of fleet shared four cores. Their merges took 1,626 ns before and 1,496 after, without the last change, and both passed `check`. The same pair on reference was lost when the machine ran out of memory.

Trees and keys are byte for byte the same. Joining segments changes which spans a large row samples for its tail, and the order in which values are first met. A reference model went from 31,717,968 bytes to 31,717,833.
Half of fleet's slots have 739 bytes more of values, in 2.7 MB.

## What gained nothing

| Tried | Result |
|---|---|
| No bounds checks in any package of the model, as an upper bound for tuning loops | 607 to 585, and 714 to 688 |
| The first reader of batches, which was one large function | 8 of 158. It ran about 330 instructions a record. Slices of a fixed capacity and a small leaf function gave the rest |
| Prefetching a form's cells eight lines ahead | 152 to 149. Without any prefetch, reading takes 5 to 20 more |

## Wrong guesses

- **That wrong branches were the reader's cost,** and after that, that instructions were. Removing either gave a fifth of what we had reckoned. Each loop also waits for memory: cells are 48 bytes a span, and four passes read them.
- **That a third of a merge was preemption.** On shared cores, profiles put that much in `runtime.asyncPreempt`, against 2 to 5% on a machine with room. We think that the profiler's signal then comes together with the scheduler's, and did not prove it.

## What stands in the way

The profile is flat. Of about 800 ns on fleet, no function takes 35 by itself, and only a dozen take 10.

| Step, in ns a span on reference | About |
|---|---|
| Read the values' records, and intern | 115 |
| Survey them, and choose values and causes | 105 |
| Find periods, fill columns, choose factors and count | 160 |
| Code the values | 50 |
| Read trees, and build groups | 150 |
| Code trees and their shared values | 130 |
| Names | 30 |

So half cannot go by tuning. The model would have to count less:

| Not built | At most, by the profile | Why not |
|---|---|---|
| Do not code the counts that follow from the trees, of which only a checksum is shipped | 22, and 40 on fleet | The checksum is of the coded bytes. A plan that gives up shared values needs those bytes and their exact price, so every slot would then be merged twice |
| Do not count shared keys at all | About 100, by their share of the cells | Factors, causes and quotas are chosen with them. It is a new model |
| Keep variables as bytes until they are counted | 55 | Small segments are 85% of all, and would need a second path |
| Count the values of ids as their records are read, and spare a pass | 12 | Aliases and rows without a place would be counted differently |
| Read chunks before the seal | A fifth of the burst, and no CPU | It holds 70 bytes a span of all of a node's slots until then, and cells cannot be laid out before the last chunk |
| Count a slot's trees and values side by side | Two fifths of the largest slot's time | On five 4-core machines all owners ended within 0.6 s of each other, and the cores were 15% idle |
| Shorten the leader's 3 s | Little of the data's age | Assembling is 0.5 CPU-s, nearly all in one serial coder. By arithmetic, a link of 20 Mbit/s is busy with the early trees until after the commit |
