# Regions of many small edges

83 one-core edges of 2 GiB should carry 1.5 million spans/s unflagged, with data under 180 s old, through a rolling restart. In [ten runs](where-the-time-goes.md) they never had.
The figures here are from the eleventh run, at 8d773cc6, and from three benchmarks on four cores of a shared machine. [A patch](many-small-edges.patch) has those benchmarks.

| Benchmark | What it does |
|---|---|
| One shard | 83 encoders take 146 s of the whole load. One shard with three partitions then reads their slices |
| All slots | 78 Fitters take a minute of the whole load as whole traces, and all 128 slots are merged |
| One slot's worth | 33 services and a 64th of the load go through real writers, slices, shards and owners: once with 83 writers and 64 shards, and once with 3 and 3 |

## The limit

A window is sealed 80 s after its start. Half of the link is 75 MB, which takes 30 s to cross, and the center took 15 to 26 s more to apply it. So 180 s leave the region about 40 s from the seal to the commit, with any replay. It took 48 to 94.

## Where the time went

The edges' processes were only 37% busy. The commit waited for a few of them.

| | Measured |
|---|---|
| An edge's CPU | 24% for its shard, of which 42% for definitions; 16% for the garbage collector; 14% for the merge, of which 38% for the plan |
| The largest slot, alone on a core | 180 MB of chunks, 2.7 s of CPU and **850 MB of heap.** The median slot with values takes 1.2 s |
| An edge's heap before it merges | About 0.9 GB, of a limit of 1.75 |
| What a merge gets of a core | A third to a half. The leader's slot took 5.6 CPU-s and 18 s |

**Our wrong guess was that the largest slot has ten times the work.** It has about twice. It took 24 to 48 s since it filled its edge's memory. So we did not split a busy service's slot, which would have changed the model's format.

## The changes

| Change | Its own gain | Method |
|---|---|---|
| [64 shards, and 13 edges without one](bugs/D1570-a-large-region-had-no-edge-to-spare.md) | The 13 largest slots are merged beside no shard. Five kills in turn start five shards, and no commit moves any partition | A simulation of 58 edges |
| [A replay that gains limits nothing](bugs/D1571-a-large-region-refused-for-one-replay.md) | No refusal, where there were 21 s of them | The pace's model |
| [A smaller first guess at fitting](bugs/D1572-a-large-region-took-its-start-for-a-flood.md) | An edge expects to need under 1.5 cores, where it expected 3.7 | The same |
| [Fewer codes](bugs/D1573-every-shard-learned-every-rare-shape.md) | Below | One shard |
| [The owner's bounds](bugs/D1574-a-large-region-gave-up-attributes.md) | Flags, and not time | One slot's worth, and all slots |
| [A slot is read once](bugs/D1575-a-large-regions-slots-were-read-twice.md) | The slowest edges spare one fetch, and the reading that was half of their work for the plan | A test counts 64 merges where it counted 128. The half is from the run's profile |
| [A stopping edge hands over at once](bugs/D1576-a-replay-began-only-after-the-stop.md) | Its replay begins 7 to 24 s sooner, and at least 12 s before the seal | The simulation, and 57 processes |
| A holder splits the next four ranges of a replay before it is asked | From the new shard to the commit, 3.6 s where it took 17.2, with no more reads | A simulation of 30 edges, whose reads take a random time of 100 ms on average and whose computing takes none. One run of each |

57 edges also ran as processes on four cores, at 4,000 spans/s, while nine of them were stopped in turn. Those windows reached the center 5 to 17 s after their seals with no flag, and `check` passed.
After the load, other work took the machine to a load average of 800, and one more window was marked as down for 8 s.

### Fewer shards

With 77 edges to choose from, 25 shards had four partitions and 52 had three. The largest set the pace, so 64 shards of four are no slower, and 13 edges are free for nothing. There are also a sixth fewer pulls, and fewer copies of each value's definition in the chunks.

The count must not change when one edge is away, since that would start every shard again. So a region takes the fewest shards for fifteen sixteenths of its edges, and keeps a higher count for as long as it has an edge for each.

### Fewer codes

The region has 100,000 operations, and each writer meets most of them less than once a minute. In its second minute one shard was sent 1.6 million operations, 2.1 million shapes and 500,000 values, to read 1.06 million spans.

| Sightings for a code | Spans that spell their shape out | The log, bytes a span | Definitions for one shard, millions and MB | A writer's shapes after four minutes |
|---|---|---|---|---|
| 2, as before | 4% | 74 | 3.6; 173 | 86,000 |
| 4 | 9% | 77 | 2.3; 119 | 50,000 |
| 8 | 14% | 79 | 1.7; 88 | 30,000 |
| **15** | 20% | 83 | 1.2; 69 | 18,000 |

That is one writer's second minute, with the definitions multiplied by 83. Encoding was no slower, and one slot's worth of model took 1,508 kB where it took 1,512. The log grows little, since each segment had to define a rare entry again anyway.

| One shard, two runs of each, side by side | Before | With 15 sightings |
|---|---|---|
| CPU-s for its first window, which is like a replay | 9.3, 9.5 | 7.1, 5.5 |
| For its second | 5.7, 4.9 | 3.8, 4.2 |
| Slices, MB: first and second | 505, 222 | 321, 137 |
| Heap after the second, MB | 521 | 408 |
| One garbage collection then, ms | 352, 621 | 144, 180 |

| Not built | Why |
|---|---|
| A shard keeps definitions as bytes, and reads each at its first use | Writers could no longer share entries, so it would take more memory, and no fewer bytes would be sent |
| A holder sends only the definitions that a slice uses | It would have to read every run, and know what each shard has |
| A replay asks for several log positions at once | Its decoder says which definitions it has, so its requests depend on each other. The holders can read ahead without that |
| Indexes in place of pointers in a dictionary | It halves what is left, which is now about a quarter of what it was |

## On separate machines

The thirteenth run, at 917f866e, had all of these changes but the reading ahead, and others' changes to the cost of a span. **Its link had 40 Mbit/s, where the eleventh had 20,** so only the times up to the commit compare. Each is one run.

| | The eleventh run | The thirteenth |
|---|---|---|
| From the seal to the commit, before the restarts | 48 and 62 s | 18 and 22 s |
| During them | 94 and 79 s, after which it only counted traces | 23, 25 and 33 s |
| Data age | 194 to 248 s | 122 to 143 s |
| Flags and refusals | Every whole window was coarsened, and the region pushed back | None |

Both had restarts for only about three minutes, in which the thirteenth restarted nine edges. One of its edges still logged that nearly all of its memory was in use.

## What stands in the way

**The model does not fit half of 20 Mbit/s.** Unflagged, it takes 81 to 85 MB of the link, and a plan allows 73. So at that rate some services lose their shared values, and are flagged. By arithmetic it needs about 24 Mbit/s.

**Ids that every writer spells out.** A model promises every value of a key that has up to 100, so each writer keeps a key's first 160 in a window. With 83 writers, that is nearly every id of every service.

| One slot's worth | 3 writers and shards | 83 writers, 64 shards |
|---|---|---|
| Chunks, MB | 66 | 136 |
| Words at the owner, MB by its count | About 20 | About 125 |
| Reading the chunks, ms | 206 | 411 |
| The model, kB | 1,393 | 1,508 |
| Of that, hashes of shared values | 79 | 294 |

An id that is spelled out and goes with its trace is kept in the tree as a hash, though the service's table then drops it. That is 14% of the model, or about as much as it has too many.
Neither a writer nor a shard sees enough to be sure that a key has over 100 values. The owner of the service does. It could list such keys in its offer, and the plan could have the trees leave them out.

| Weighed, and not built | Why |
|---|---|
| A shard leaves out of its trees the ids of a service that had many in the last window | A key with 100 values looks the same to it for minutes, while the writers learn those. Spans of one trace would then disagree, with no flag |
| Such ids are the first to go when the link is short, like a shard's guesses | A model whose trees lose anything must also carry the counts that the center would derive from them |
| Models may take more than half of the link | A backlog would drain more slowly after a cut |
