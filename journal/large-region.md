# Does anything grow faster than the nodes?

## The question, written before the run

The target allows 1,000 small machines for 12 regions, which is 83 for each. Regions meet only at the center, so one region of 83 one-core edges shows what that fleet would do.
It should take 5 million spans/s within its link, at a CPU cost for each span that is within 25% of the [small region's](small-region.md), through a rolling restart and the loss of ten edges at once.

As processes on one machine, 83 edges form a region, and an idle one takes 0.04 of a core and 150 MiB. That machine cannot give them load: 5 million spans/s need about 45 cores to send and as many to take. Four costs may grow with the square of the nodes, and only show under that load.

1. Every shard pulls its slice of every node's segment.
2. Every shard learns every segment's dictionary.
3. Every slot's owner merges a chunk from every shard.
4. The leader alone checks and stores the model, and the keys and fingerprints of all.

The smallest cluster that answers this has the 83 edges, ten 8-core machines of senders and one center, behind 20 Mbit/s and 150 ms.
Ten of 83 nodes hold all three copies of one file in 766, so their loss should mark some windows. It must never give a wrong count without a mark.

## The first run, at a8907f4a: the region collapsed

The edges had one core, 4 GiB and 24 GB of free disk. All 5 million spans/s began at once, with seed 70501. The region took them for 13 s, and then about a tenth.
After two minutes it made no log positions. **It committed no window with spans in the seven minutes that we watched,** so `check` was not run.

**The voters had no time for etcd.** Before any load, a voter's machine was already 30 to 50% busy, and another edge's 8 to 16%. Under load all five were full, with a quarter of the core withheld by the host, while most edges were half idle.
Thirteen leases lapsed in the first 40 s. Each lapse meant a replay. Each slow call was repeated at another voter after 250 ms, and each slow replica made a writer register a new segment. In the end etcd answered "too many requests".

As processes, a voter takes 0.06 to 0.11 of a core and another edge 0.03. A profile has no single cause: it is many small messages, which cost about four times as much on these machines. We lost the profile of a voter there, as the last fetch from its machine failed.

**Dictionaries do grow with the square of the nodes.** We gave one writer an 83rd of that load, and counted the definitions in each segment of 15 s. Every shard reads those of all 83 writers. Its own spans of 15 s are 60 MB.

| Segment | New definitions | Their size, MB | For a shard, MB | Definitions that the segment repeats, MB |
|---|---|---|---|---|
| The first | 72,500 | 4.0 | 330 | 0 |
| After 1 minute | 19,800 | 0.94 | 78 | 4.4 |
| After 3 | 6,700 | 0.26 | 22 | 5.7 |
| After 9 | 1,900 | 0.06 | 5 | 6.0 |

So the steady state is cheap, but a cold start at the full rate is not. A new assignment needs the repeated ones too: 500 MB, however few partitions it has. A death gave three partitions to three survivors, which each paid that.

## The options

| Option | Verdict |
|---|---|
| In a group of over 48, give the voters no partitions, roles or replicas of others | Built. It costs 6% of 83 nodes |
| There, wait 1 s and not 250 ms before asking a second voter | Built. A lease lasts 4 s, so there is still time to ask three |
| There, give a dead edge's partitions to one survivor | Built |
| Send each slice only the definitions that it uses | Not built. A slice has about 1,400 spans, so by estimate that would double the bytes for good |
| One dictionary for the region | Not built. It would put agreement on the path of an acknowledgement, and change a stored format |
| Longer leases | Not built. A lease is granted before a node knows how large its group is |

The three were built together, so we do not have each one's own gain.

## The second question, written before the second run

With those, does the region hold? If the load comes in steps of 500,000 spans/s, where does it end, and what does a span cost there? And what do a rolling restart and the loss of ten edges cost at a load that it carries?

## The second run, at c9bb743e: it holds, at a fifth of the target

The seed was 70502, and the load rose to 2 million spans/s in a minute. [The manual](../docs/reference/performance.md#a-large-region) has the table.

- **The voters kept up.** Their machines were about 40% busy, and no lease lapsed.
- **The region refused from its first minute, and took about 1 million.** The average edge was half busy. One to three were full, and the worst had half of its core withheld by the host. Every shard has an equal share, so the slowest sets the rate.
- **A span cost 27,000 ns,** against 7,300 on four edges. That includes refusing 8,000 attempts a second, and the fragments that refusals make. We have no figure for a rate that it carries without refusing.
- **Senders that fall behind make it worse.** Once their spans were five minutes late, the rate fell to 400,000.
- **A rolling restart stopped the commits.** With an edge restarting every 3 s, none finished from the first restart to the last. Any change of assignments starts the commit again, and it needs 40 s.
- **It did not recover under load** ([D105](bugs/D105-large-region-stays-slow.md)). So the loss of ten edges, for two minutes, hit a region that took almost nothing, and shows only that commits went on. One more machine was lost for good about then, unplanned.

One `check` could not hold the records. We split them by service into ten, and checked each with `--other-senders` and no export. All 811 million acknowledged spans counted once, beside 4.5 million that were unanswered when the senders were stopped. Only data age and the flags failed.

**What we guessed wrong.** We had listed four costs that grow with the square of the nodes, and expected them to set the limit. The voters' work, the slowest machine and the restarted commit were not on that list.

We would next give a slow node fewer partitions, let a commit keep the slots that it has merged when one assignment changes, and count a position's fixed cost apart from its bytes in the controller.
