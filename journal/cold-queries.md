# Queries that nobody has asked yet

## The problem

[The first round](query-speed.md) met the target only for operators who asked the same thing of a range that stood still. With another service in
each request, the p99 was 23 s for call trees, 9 s for a profile and 8 s for traces. So the aim was to make a first answer cheap, without counting on any cache.

The benchmark had hidden this by calling handlers with a fixed range. It is now a program that asks any running center over HTTP (e6edcf6).
All figures are from a shared 32-vCPU AMD EPYC VM whose load average was between 30 and 160, so CPU times are up to twice those of a quiet machine.

CPU milliseconds for a random service, with one operator and an hour of 12 regions (two minutes for call trees). The rows of models
before rest on 3 to 14 requests each.

| | Before (c4dc64d) | After (2f6fdff) |
|---|---|---|
| Call trees | 937 | 57 |
| Profile, as pprof | 534 | 96 |
| Profile of two ranges, in the UI | 499 | 168 |
| 20 traces, with the outlines and links decoded already | 452 | 81 to 148 |
| The slowest search of the run, in ms of wall time | 1,688 | 1,021 |
| Charts | 107 | 74 |
| PromQL, p99 by operation | 86 | 75 |
| All services, and then those that changed most | 10,500 and 12,800 | 6,000 and 3,700; with 7213cc9, 4,600 and 1,700 |

## The guide

A reference model has 24,000 groups in 194 chunks, and a chunk takes 22 ms to decode. Before any of them, its outlines take 160 ms and its links 270 ms.
We counted where services' spans lie:

| Service | Groups | Chunks |
|---|---|---|
| Median | 47 | 30 |
| 90th percentile | 138 | 75 |
| Most | 986 | 185 |

So a median service decoded 3,700 groups to read 47. Three ways out were weighed, and only the last was built.

- **Smaller chunks** cost bytes on the link, and would still leave about 150 ms, by our estimate.
- **Call trees for each service, made at apply**, would have to deal all 30 million spans for their critical paths, at about 1 µs each.
- **A second copy of the groups and links**, each readable alone and listed by service (ebc21db). Apply decodes them all anyway.

Reading every group from the guide takes 0.8 s against 3.3 s from the chunks, and opening a model reads about half a megabyte. Regeneration now reads
nothing else, so the chunk cache and the lazy link pages went. A model without a guide makes one in memory.

We guessed 20 MB for it, and it is 38. The 12 million bins and 1.9 million cells are 27 MB as varints, the rest of the groups 24 MB, and zstd takes
the two to 27.5 MB. The links are there twice. Huffman coding alone gave 30.5 MB in 0.28 s against 0.49 s, which was not worth code of our own.
**The guide doubles the disk that models take.** It could expire sooner than its model, but a search touches up to 36 models, and making
their guides again would take minutes. Our benchmark once stored a minute without guides by mistake, and a search took 24 s.

## Critical paths

With the guide, dealing a million spans was 80% of a call tree. A smaller budget bought only a few blocks, since one has up to 262,000 spans.
So a block is now thinned: an even sample of its trees, and of each cell's durations (4d137a4). Total variation distance from dealing 6 million spans
in whole blocks, for services by their rank in one model:

| Spans dealt | 1st | 2nd | 11th | 101st | 301st | 1,001st | CPU ms, with reading |
|---|---|---|---|---|---|---|---|
| 1,000,000 in whole blocks | 0.017 | 0.030 | 0.009 | 0.010 | 0 | 0 | 27 to 1,641 |
| 100,000 in whole blocks | 0.025 | 0.079 | 0.033 | 0.202 | 0.177 | 0 | 20 to 224 |
| 100,000, each block cut to 1,000 | 0.003 | 0.021 | 0.006 | 0.046 | 0.084 | 0.040 | 19 to 193 |
| **100,000, shared by the blocks' time** | 0.004 | 0.019 | 0.006 | 0.038 | 0.014 | 0 | 26 to 193 |

Cutting every block alike thinned rare services that would have fitted the budget whole. The last row is better than before for the busiest services and
worse for those in the middle. We expected a block to need 16 trees or more, since dealing matches durations by rank. A least size of 1, 4, 16 or 64
made no clear difference, so there is none. Dealing the blocks side by side then took a median service's wall time on 4 cores from 54 to 32 ms.

A search has to deal whole blocks, as a trace's id must lead back to the same trace. After 300,000 spans it passes over large ones if it can (451668d).

## Profiles

They are rolled up like sums, and expire with their models (6b78cb8). An hour then takes about 60 roll-ups and 120 models, and the models are still three quarters
of the time. Roll-ups of 5 minutes would read about as many files. A roll-up costs the keeper about 9 CPU-seconds for each region, on one core.

## Sums

We expected decoding histograms straight into an array (a6ba715) to make the overview several times quicker. It went from 10.5 to 7.6 s, because the time
had moved to copying each row's bytes into growing slices. Pointing at them instead gave 6.0 s, now mostly cache misses. A table with two rows for
a service in place of nine gave 4.6 s, for 1.9 MB more in each file. Coarser histograms would gain most, but the overview's p99 would then differ from the service's own page.

For one service the time is spread over opening files, zstd, adding and garbage, and hardly fell. Its blocks are now read side by side, for the sake of a
cold disk, which we could not measure: the benchmark's regions share their files.

## Applying

We meant to make it cheaper, and it is about the same: 9 to 11 CPU-seconds on the busy machine, and 6 when it was quiet. Adding cells through an array saved about as much as the guide costs, 1.3 s.
A third is the entropy decoder, and a tenth is decoding every service's attributes to find its databases. Running the first and last steps side by side took one model
on 4 cores from 4.4 to 3.5 s (2f6fdff).

Decoding, roll-ups and queries over all services now run on threads of low priority, and a node takes only a few models at a time (55b1508). With 50 operators
and 12 arrivals at once on 4 cores, the p99 for one service was 300 ms with that and 1,968 ms without. But the machine's load average was about 40 in the first run
and 100 in the second, so this does not show how much of the gain is real.

## On separate machines

The first run on three 4-core machines, with 8 regions and six minutes stored, had a p99 of 309 ms for one service and 1,003 ms for traces. One node was killed during it.
It showed what one process could not: a route that does nothing but ask etcd whether its node is up to date had a median of 10 ms and a p99 of 282 ms,
and a page's route asked up to five times. A request now asks once (c9ed25c). The same commit stopped dealing attributes for a list of traces, which shows
none; they had been about half of a search. Neither change has been measured there yet.

## At the first release

These are of `2a0b32d`, whose sums had no rows. [The center](../docs/internals/center.md#speed) has the commands.

The table is the p99 in milliseconds of one node on 4 cores of a shared 32-vCPU AMD EPYC VM. It holds an hour of 12 regions at 500,000 spans/s
each, and applies all 12 models of each minute, which arrive together. For two minutes, 50 [operators](../bench/README.md#operators) each ask
about once a second, starting with empty caches. Each cell has only 60 to 100 requests, so its p99 is the slowest of them.

| Route | Busiest service | Rarest | A random one each time |
|---|---|---|---|
| `operations` | 120 | 87 | 159 |
| `edges` | 32 | 140 | 115 |
| `windows` | 69 | 62 | 74 |
| `profile` | 143 | 120 | 281 |
| UI: charts | 125 | 57 | 250 |
| UI: profile, with a baseline | **523** | 175 | 285 |
| UI: attributes, of 3 minutes | 49 | 50 | 46 |
| UI: call trees, of 3 minutes | **336** | 15 | 281 |
| The same, with a baseline | 269 | 36 | 298 |
| PromQL: rate by region | 67 | 75 | 291 |
| PromQL: p99 | 167 | 73 | 87 |
| PromQL: p99 by operation | **356** | 87 | 300 |
| PromQL: heat map | 213 | 170 | 183 |
| UI: 20 traces | 221 | 186 | 422 |
| UI: 20 failed traces | 374 | 463 | 441 |
| Jaeger: 20 traces | 511 | 370 | 533 |

The target is 300 ms, and 1 s for traces; misses are bold. Over all requests about one service and an hour the p99 is 176 ms, and 383 ms
for traces. The overview reads every service: its median is under 10 ms, but the first to ask after a delivery waits for up to 4 s.
