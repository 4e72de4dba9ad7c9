# Queries at the full rate

## The problem

The figures in [sums-and-roll-ups](sums-and-roll-ups.md) came from engine calls, at a fifth of the reference rate, with files in memory and the same model in every
region. No trace then crosses a border, and the handlers' own work is left out. The benchmark now asks the real handlers, on files on disk (354ded5).

A true hour was out of reach: a minute takes about a CPU-minute to fit and 9 s to apply, and there are 720. So it fits the last minute for each of the 12
regions, since a search reads the newest models first, and re-dates sums for the rest. [A second round](cold-queries.md) took up the misses below.

## What we tried

**Fewer groups in a search (75b78b9).** Decoding trees was 60% of a search, and dealing blocks another 22%. Both cost by the group, not by the trace.
One core, 4 models, 30 random services:

| 20 traces from | ms a search | |
|---|---|---|
| Two from each group | 362 | |
| Five from each group | 248 | Kept. A search now shows as few as four entry operations |
| The same, and no group weighs more than 256 trees | 205 | Dropped: busy entries would hardly show |

**A wrong guess.** We took trees to be the whole cost. With 12 distinct regions a search took 703 ms, and 58% of that was outlines and links, which a model
decodes only once. They were being evicted: a trace that crosses a border opens another region's model, and a minute of them all needs over the 1 GiB that
models had. Giving models all but 512 MiB of the cache, and decoding the first four side by side (e4b3e78), took it to 340 ms of CPU. The first search on empty caches
went from 3.0 s to 1.0 s in the same runs, but took up to 2.6 s in others. A node with less memory will still evict them.

**Keys that changed with every arrival.** A shared search was keyed by the ledger's revision, and the UI's call trees by each region's next window. With 12 regions both
change every 5 s, whatever the range. They are now keyed by the models that the range reads (75b78b9, 17cc02c). The busiest service's call trees had a p99 of 1,209 ms
at a query a second. It is 4 ms at one every 10 s; we did not repeat the first rate.

**Merging histograms in place (e4b3e78).** It was 40% of the UI's charts. Adding the buckets that match on the first pass took the busiest service from 50 to 37 ms of
CPU, and a random one from 89 to 79.

**Profiles on all cores (75b78b9).** It helps an operator who is alone, and saves no CPU.

## What still missed

- **Profiles** decode one tree from each of 720 models, about 0.55 s of CPU, of which 70% is the entropy coder and the names. Only roll-ups of profiles would end
  that. They would mean decoding every service's profile of every model, asked for or not.
- **Call trees** decode every chunk that has a service's spans, and a service that is called from many entries is in most of them.
- **Series by window** cannot use roll-ups, and read 720 blocks.
- **Applying** takes 9 s of CPU for a model on this machine, 40% of it decoding trees. On one node, 12 regions take two cores from the queries.
