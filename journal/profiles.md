# Profiles: a pruned tree, with each function's time beside it

## The problem

The reference region sends 12,600 profiles a minute. One is 138 kB of pprof, so a minute is
1.7 GB, and the aim was about 4 MB of it on the link and 10 CPU-seconds on the edges. The gates
ask for exact totals, every function above 0.5% within 0.1 point, and 0.95 overlap of whole
stacks for the services with 1% of CPU. They apply to the pprof that the center serves, so a
table of functions that only a special route can show would not do.

## Five ways to shrink a merged profile

All five went through the same coder (`TestRivals` in commit 1f31cfa, removed afterwards).
Each cell is bytes of data + bytes of symbols, the worst error of any function's share in
points, and the overlap.

| | Go server, 3 profiles | Go web app | Kafka, 4 profiles | Native, 28,565 samples |
|---|---|---|---|---|
| Whole tree | 1,749 + 4,171; 0; 1.00 | 2,591 + 5,789; 0; 1.00 | 3,265 + 12,172; 0; 1.00 | 4,661 + 4,684; 0; 1.00 |
| Top 200 stacks | 734 + 2,588; **13.2**; 0.85 | 595 + 2,163; **15.0**; 0.79 | 984 + 5,727; **33.7**; 0.59 | 1,086 + 1,654; **2.4**; 0.98 |
| Branches under 0.25% folded | 576 + 1,874; **4.6**; 0.77 | 640 + 1,810; **5.6**; 0.70 | 992 + 4,548; **3.5**; 0.51 | 840 + 1,099; **1.6**; 0.91 |
| Cold frames left out of whole stacks | 1,443 + 2,543; 0.09; 0.93 | 2,024 + 2,840; 0.09; 0.91 | 2,691 + 8,415; 0.09; 0.84 | 2,472 + 1,440; 0.09; 0.97 |
| Folded, with function times | 842 + 2,537; 0.09; 0.77 | 1,013 + 2,823; 0.09; 0.70 | 1,511 + 7,970; 0.09; 0.51 | 1,200 + 1,428; 0.09; 0.91 |

The two usual methods miss the function gate by a factor of 16 to 340. The last two meet it.
Symbols cross the link once, so data is what costs, and the last row needs 49 to 58% of the
fourth row's. It also has a bound: 400 nodes a level. The fourth row has none, and shows calls
that never happened without marking them. So light services get the last row, and heavy ones
the first.

A surprise: the whole tree is only two to four times the pruned one. The coder remembers whom
each function has called, so most nodes cost a few bits. That is why a region whose profiles
take under 2 MiB whole is not pruned at all.

## Making a pprof out of the table

Folded time is dealt back as stacks under a `[pruned]` frame. Totals are easy, since each
function can be added to any piece of folded time that does not have it yet. Self time is not:
a recursive leaf that was folded below its own node must go below that node again, or its
total grows, and several such functions compete for the same time. That is a small maximum
flow, and the dealer solves it exactly. A test on 300 random, heavily recursive profiles holds
each function to the error that the model reports.

The same form (nodes, cut time, folded times) adds up under merging. So a shard can prune when
it is short of memory, and the center can merge a thousand windows, with no loss of function times.

## Why 0.095%, when the gate says 0.5%

Keeping functions from 0.5% would halve the symbols (Kafka: 7,970 to 3,875 bytes). It meets the
gate in one window, but not over a range: a function with 5% in one window of ten and 0.2% in
the others has 0.68% overall and would show 0.5%. Forgetting only what is under the gate's own
tolerance holds for every merge.

## Symbols

A model file is self-contained, with one sorted, front-coded list of names per service. One
list per key range would be smaller, but a query for one service over an hour and 12 regions
opens 720 models and would decode every other service's names in the range too.

On a reference minute the profiles are 19.7 MB as a file: 16.2 MB of names and 3.4 MB of data.

| What crosses the link | MB | CPU-seconds to diff |
|---|---|---|
| The file | 19.7 | |
| Without the names in the same service's last list | 5.8 | 0.6 |
| And without those in any list of the last model (5e7629a) | 4.6 | 1.4 |
| Instead, names that several lists gain are spelled once (chosen) | 4.7 | 0.6 |

The third row sorted all of the last model's names and searched them. On small machines that was
1.5 to 3 s of data age. The fourth needs no view of the whole base, so it streams and runs in
parallel, and it also takes a region's first window from 19.7 to 7.5 MB. Functions near the
threshold come and go, which is the 1.2 MB that remains beside the data.

The planner counts every name as if the link had no cache. So a window stays within its budget
when it is the first, when a deployment changes all names, and when the cache fails. The price
is that slow links are coarsened sooner than their steady traffic needs.

## CPU

The first version (e04e2f3) took 27 CPU-seconds for a reference minute; 74b2ddb brought the
same program to 16, both on a busy machine with the collector's work included. What changed:

- Trees are preorder arrays with siblings in name order, from the start. Two merge in one pass
  with no hash table, and a shard keeps them as packed bytes.
- Sorting names and stacks was 24% of intake's work on a profile, because they share long
  prefixes. Multikey quicksort reads each prefix once.
- zstd was another 24%. S2 makes a record 18.1 kB instead of 16.3 kB for a fraction of that.
- Sizes at each rung were estimated from counts of nodes and letters, and came out 45% high on
  the generated names while fitting the real ones. Now the usual rung is really encoded, once,
  and corrects the other estimates.

I expected google/pprof's parser to be several times slower than walking the bytes. It takes
0.55 to 0.8 ms a profile, depending on the collector's settings, and all of `Compact` takes
0.47 to 0.65 ms, of which the walk is about half. The larger gain is in garbage: 60 kB a
profile against 790 kB.

## What went wrong

- A shard short of memory first cut its *largest* services, which are the ones whose stacks
  must stay whole. The first full region-minute flagged 30 services. Now it merges first, then
  thins the light services, and only then cuts the largest.
- A service's share of CPU was taken over a whole model. `fit` on the public profiles, which
  are years apart, made one model in which a profile alone in its window counted as light, and
  missed the overlap gate (0.56). The 2 MiB rule hid that for small inputs only. Since b68d820 the
  share is by window; without it, the test's service has an overlap of 0.43 and no flag. One case
  is left to the center, which now flags it: late profiles that make a light service heavy after its stacks were folded.
- Reading `profile.proto` and Pyroscope's handlers beside our code found that we ignored `drop_frames`
  and `default_sample_type`, passed over a CPU profile in `ms` as not being CPU, and took repeated ids.
  Folded wall time was stored as CPU, and so were Java's lock and allocation counts. Pyroscope's own
  example of a push, which is JSON, was refused (b59078d, 914fa54). Through a recording proxy, the
  center's totals then equalled what the Go and Node SDKs had sent, to the nanosecond.

[A second attempt at the CPU](profile-speed.md) replaced the sorting and merging described above.
