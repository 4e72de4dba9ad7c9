# The owners' half: from chunks to the committed model

## The problem

With [values by row](values-by-row.md), merging a reference minute took about 2,700 ns a span in a running region, 60 CPU-seconds at each seal. An edge peaked at 7 GB, and data age was 108 to 129 s.
The aim was 400 ns. **It is missed: about 870 ns on a busy machine, and about 750 by the profile of one of six 2-core machines, both without profiles.** What is left is flat.

## How we measured

We saved the chunks of one real window (30 million spans, three shards) and merged them on one core. No machine was idle, and at a load average of 60 to 170 equal runs differed by 15%.
So only the large steps below are sure. Small ones were judged with both binaries pinned to one core at the same time, which repeats within 3%.

| Ns a span, with about 90 for profiles | Reading chunks | Offer | Encode, assemble, check | All | Live heap before the plan, without chunks |
|---|---|---|---|---|---|
| Before | 244 | 1,298 | 126 | 1,670 | 2.5 GB |
| Values in pieces of columns | 207 | 834 | 198 | 1,240 | 2.1 GB |
| Slots let go after their offer, memory reused | 176 | 954 | 87 | 1,220 | 0.5 GB |
| Today, with chunks that are not compressed and have fewer digests | 131 | 751 | 77 | 960 | 0.4 GB |

Of the last line, counting values is 390 (reading records 110, the survey 65, choosing factors and counting 120, the coder 55), building trees 135 and coding them 85.

## Values

The owner read each record twice into runs, and looked every digest up in a map. That one map was a fifth of its time. Now:

- A row is read once, a thousand spans at a time, into a column for each position. A column that turns out constant is one number. Up to 16 MB of columns are kept for the count; rows past that are read again.
- A value's tally is two integers, and becomes floating-point evidence once for each operation. The rare values of a key with many have no evidence at all.
- Combinations of up to 16 bits are counted in a table by their own bits, which also sorts them. Wider ones go by hash, and give up at the limit.
- Two columns that six larger classes found independent are not tested again in classes under 512 spans. Counts never depend on a sample.

One key, a message's size, had 4 million of the 5.5 million pairs of service and value, since in a busy service sizes recur. Nothing in the data tells it from a numeric customer id, so its name does.
The counts of a minute went from 5.3 to 4.2 MB, in two different runs.

**A mistake that only a full-size window showed.** When shards stopped logging the digests of ids, the owner's test for "mostly opaque" still counted digests, so it kept 4,096 user ids for each service: 6 MB more.

## What gained nothing

| Tried | Result |
|---|---|
| A cache of recent varints before the dictionary, which halves the instructions for a code | 0.86 s against 0.83 |
| Loading 16 trees ahead of each pass over a group | 1.19 s against 1.24 |
| Words that point into the chunks, and the last key remembered | 0.34 s against 0.35 |
| Arenas for the center's decoded shapes and cells | 20.8 s both |
| Huge pages, in this benchmark | 1,033 ns against 1,056 |

So we were wrong that instructions were the limit. We think that it is cache misses and wrong branches for each row, card and cell, but these machines have no counters to show it.
The kernel that took 240 ns had no causes, combinations, timing or adaptive coder. Getting near it means counting less, not counting faster; see the last section.

## Memory and bytes at the seal

A slot's trees and sorted records are twice its chunks. They used to wait for the plan, in all of a node's slots at once. Most plans change nothing, so a slot now keeps only its result.
A plan that coarsens reads the chunks again, which adds about 15%; a service that would keep the same values at its rung is not counted again.

A slot stays with its owner from window to window, so the owner follows each tenure with one long request, and fetches chunks as they are made. It needs no new state in the region, and a wrong guess costs only bytes.
The first window of a tenure is not followed. Chunks of 1 MB would leave about half of a six-shard window for the seal, by arithmetic, so they shrink to 32 KB over its last third.

The center sums a model while it crosses the link. The trees used to go last, so 3 s of adding up followed the last byte. Now directories come first, then trees, and the 10 MB of values and stacks hide that work.
Its CPU is unchanged, at about 20 s on a busy machine: decoding 5, the guide 4, edges 3, sums 3.5 and the collector 2.

On six 2-core machines at 500,000 spans/s, the merge took 29 to 37 s without any fetching ahead, 14 to 15 s with it, and 9 to 16 s with the smaller last chunks. Other stages got faster between those runs too.
The machines have no idle time during a merge, so **data age under 100 s is not reached there**: the commit takes 13 to 19 s, of which 3 are the check and the spool.

## Flat spans took other spans' cards

On a slow link, a service that was not flagged missed the gate on values, at 0.024. We suspected trimming. The cause was its spans under a caller whose trees were flat: a flat cell knows neither which durations came under which caller,
nor the calls that close a cycle, so those spans took ordinals in the wrong bands. The guide now says what the trees took, and flat spans share out the rest.

## Not mended: the spans of a trace disagree on the tenant

(It was later [mended for small models](agreement.md).)

| On the incident workload, 200 services | Tenant | Pod |
|---|---|---|
| Trading cards within a block, as today | 37% | 65% |
| With each group as one block, which bounds any trading that a single trace can afford | 42% | 73% |

Groups are small, so the center cannot get this back cheaply. Dealing a whole model in order needs every table and every tree's durations at each apply, and a byte for each span that disagrees.
Only the edge knows the answer. Storing with each tree the values that all its spans share would be exact, and would take the tenant, platform and flag out of the rows' counts, where they are half of all cards.
It needs the shards to agree on those keys, the center to derive rows' counts from trees, and another way to keep a slow tenant's p99, which today is a quota in its row. That is a new model, and is the next thing to try for speed and bytes too.

A fleet minute is 37 MB on the link at first and then 34, against a target of 30: trees are 18 MB and attributes 11. A seventh of the cards repeat an earlier class's exactly, so coding a class against a like one might save 2 MB. We did not build it.
