# Running sums, and how queries share the cores

## The problem

With an hour of 12 regions at 500,000 spans/s, a view of all services read 720 files at every request. At 732badbd the overview's changes took 43 s, the whole graph 53 s, and a rule over all services 2 s.
Blocks do not help much: they are smaller, but slower to decode. Yet from one request to the next, a range gains one file and loses one.

A region's minute has these tables:

| Table | Rows | Stored | Unpacked | Of which histograms |
|---|---|---|---|---|
| Brief, for the overview | 9,600 | 2.3 MB | The same | 2.1 MB |
| Totals, for rules by status | 18,300 | 2.8 MB | The same | 2.5 MB |
| Calls | 48,000 | 3.4 MB | 6.4 MB | 3.9 MB |

## The design

The total of a query over all services is kept, with the list of which windows of which files it has. The next such query compares that list with the ledger's, adds what is new, and takes away what has left.
Files never change, so nothing needs to be told of late spans, joins, losses or expiry. It is the same code that answers a query once, and it serves any filter and any grouping.

| Option | Verdict |
|---|---|
| One running sum of raw rows for each region and table, as a prototype had | By arithmetic about 700 MB for calls, and each query would still add up 12 regions' histograms. A rule with a filter on dimensions would gain nothing |
| A sum for each question, at the grain of its answer | Chosen |
| Each service's percentiles, written when a model is applied | Not built. They do not add up with late spans. It would shorten a node's start, which the overview's changes dominate |
| Histograms as arrays of 32-bit counts | Not built. Varints take about a quarter of the memory, and cannot overflow |

A flag cannot be taken away, so a sum counts the rows that have each flag, and those that have each bound on the error.
Each node asks itself for the overview and Jaeger's graph after every delivery (package `standing`), and fails `/readyz` until it has done so once, for a minute at most.

## What went wrong

- **Starting a sum from blocks, and then taking minutes away.** Both hold the same spans, so it looked safe, and it made the first answer cheaper. The drawn test failed at once. A block has one row where the minutes have ten, and has empty rows that carry a flag,
  so the counts of rows went wrong. Only the very rows that were added can be taken away. A range of up to 90 minutes is now added up from its windows' own files.
- **We expected a move of one minute to read one file a region.** It read two to four, since a model has early spans for the next windows, and those leave the range later. A model's few rows of other windows are now cached.
- **PromQL asks which series exist in the hours around a range,** for each group of regions that have delivered alike. The groups change with each delivery, so that sum was made again, at up to 17 CPU-s. It is now asked for all those groups together.
- **One request for the whole graph pushed out every other sum.** Sums that were reused in the last five minutes now stay first.

## Sharing the cores

A query's cost is not known beforehand: the same request takes 50 ms from a running sum and 20 s without one. So work is cut into short tasks, and the request that has had the least time goes first.
A request's first 100 ms run at once. Later tasks take turns, one for each core, at low priority. After 3 s a request leaves three quarters of the cores to a model that is being applied.
Queues by the kind of query, which we had, put the overview behind every large query over all services.
Searches of regenerated traces and profiles of all services keep their own queue, since they are not cut into short tasks.

## Results

`BenchmarkReplayedSums`, on 4 cores of a busy 32-vCPU VM. Six real minutes of one region at 500,000 spans/s are replayed under new dates. All 12 regions share those bytes under names of their own, in the page cache.
There are no models, files of joins or blocks, and nothing is applied meanwhile. Each figure is of one run, and the build before running sums was not run on this rig.

One client, with running sums but before the last three fixes above and a quicker scan of rows, and with no node asking itself. Wall ms, and CPU ms:

| | From nothing | Nothing changed | The range moved | All 12 regions delivered since the last request |
|---|---|---|---|---|
| Overview: services | 5,536, 17,220 | 5, 0 | 286, 840 | 390, 1,160 |
| Overview: changes | 33,492, 108,260 | 2, 0 | 352, 1,200 | 2,470, 8,100 |
| Jaeger's graph | 8,664, 27,230 | 16, 10 | 672, 2,220 | 625, 2,080 |
| Rule: share of errors | 5,548, 16,560 | 93, 100 | 95, 120 | 1,000, 2,990 |
| Rule: p99 | 2,605, 7,850 | 105, 110 | 68, 70 | 772, 2,460 |
| The graph in PromQL, over an hour | 21,286, 66,350 | 287, 290 | 296, 310 | 2,172, 6,300 |
| `/edges` for all services, 68 MB | 43,487, 139,530 | Not measured | | |

With those fixes, a node was ready after 43 s and 135 CPU-s. Then all 50 operators asked that one node for a minute, where the target has five nodes:

| ms | p50 | p99 |
|---|---|---|
| Overview: services | 8 | 7,719 |
| Overview: changes | 1 | 12,082 |
| Jaeger's graph | 15 | 1,448 |
| Rule: share of errors | 103 | 11,272 |
| Rule: p99 | 96 | 6,775 |
| One service, half of them the busiest | 56 | 1,284 |

**So every p99 target is missed.** What each of the last fixes gained by itself was not measured, and nor were ten operators on a node, or light queries beside heavy ones. Only a test in virtual time shows the order of tasks.

The node used 2.7 of its 4 cores on average. We think that the tail is the ten seconds in which all regions deliver: the overview and the rules then need about 15 CPU-s at low priority, behind the light queries. That was not confirmed.
Running them at the usual priority would let a client that loops on such queries starve deliveries, so we left it.

What to try next, by the profiles:

1. The overview's changes take 0.6 CPU-s for each region's delivery, and 108 s of a start. Percentiles by service and window should be stored after all, and worked out again only for windows with late spans.
2. A service that nobody has asked about takes 720 small reads for each table. Blocks make that about 180, but this run had none.
3. Jaeger's list of services walks every index at each request, which was 9% of all CPU.
4. The whole graph with percentiles has 68 MB of JSON. It needs pages, or a form that adds up the regions.

## Applying a minute

One full-rate model with profiles, in one process, without storing it: 49 CPU-s before shared values, of which arranging took 15.6, traits 5.6 and the second decoding of values for the suspects 3.1.
With shared values, whose guide also gives the suspects, it took 33.6 CPU-s at a load average of 200. The profile gives 4.4 s of that to preemption, 13 to decoding trees, 11 to deriving and arranging values, and 2.6 to the sums. The target of 25 is not met.

## The first to ask after a delivery

The rig now replays files of joins and blocks too, and the node decodes three full models a minute meanwhile, as the busiest of five nodes would. Ten operators ask, which is one node's share of 50.
Without the models, all queries together took only 40 CPU-s a minute. So the tails were not a lack of cores. They were long chains of work in single requests, and work that was thrown away.

| Cause, by the profile | Change | What it took before |
|---|---|---|
| The graph's counts were read from a table that is mostly compressed histograms | A table of counts alone, of 1.4 MB a minute | Over half of adding up the graph was zstd |
| A rule's regions fell into two groups, those that had delivered and the rest. Each delivery moved a whole range from one running sum to the other | One group, in which each region's range is shifted | 10 files a delivery, where 2 will do |
| The hours in which a rule's series exist were one range, whose length changes twice an hour | One sum for each hour | About 2 s, twice an hour |
| Each rule worked out the lateness of every service, one region after another, in maps | Kept for each model, read side by side, and only late services are tracked | 2.2 of the rules' 9.9 CPU-s |
| The overview judged every region's versions again at each delivery | Each region's verdicts are kept with its history | 3.5 of its 12 CPU-s |
| It added up histograms of spans by which no service is judged | It reads those only for services that serve nothing | About half of reading a window |
| Jaeger's list of services went through a map under a lock | A merge of sorted lists | 47 ms at the median, and now 12 |
| Standing views looked once a second, rested twice as long as they had worked, and ignored joins | They follow the ledger's changes | |
| After 100 ms, a request had the priority of the models being applied, which have many more threads | The usual priority, within a quarter of the cores | |
| Operators who asked a second apart each had an overview of their own made | Those who wait share the next answer | |

The changes were measured in batches, one run of a minute or two each, beside other work on the same VM. With about 25 requests a minute for a route, its p99 is its slowest request.

| p99 in ms, ten operators, no models being applied | Overview: changes | Rule: errors | Rule: p99 | Jaeger's graph | One service | Start, CPU-s |
|---|---|---|---|---|---|---|
| Before | 3,016 | 3,604 | 1,630 | 417 | 117 | 142 |
| Counts, shifts, lateness, priority and standing views | 2,300 | 2,105 | 672 | 346 | 118 | 96 |
| And a sum for each hour, and verdicts by region | 464 | 275 | 259 | 91 | 122 | 95 |

With models being applied, the same three builds gave the overview's changes 12,065, 5,662 and 468 ms. That last run was lucky: its operators happened not to ask together.
When they also asked PromQL for the whole graph twice in five seconds, which takes 240 ms each time, a later build gave 2,374 ms, and 5,831 beside one operator with heavy queries. That led to the shared answers.

The first build and the last then ran side by side for two minutes, with models being applied, and without that query:

| p99 in ms | Overview: changes | Overview: services | Rule: errors | Rule: p99 | Jaeger's graph | One service | Ready after |
|---|---|---|---|---|---|---|---|
| Before, ten operators | 17,005 | 5,573 | 3,787 | 4,411 | 1,671 | 726 | Over 60 s |
| After | 1,670 | 419 | 734 | 843 | 105 | 203 | 33 s |
| After, with all 50 on the one node | 6,093 | 835 | 906 | 535 | 712 | 678 | 36 s |

The rig sets no limit on memory. Its processes ended with 4 to 10 GB resident, of which up to 4 GB were live.

### What did not help

- **More of Go's processors,** so that threads of low priority cannot hold them all. With 12 spare in place of 4, one service's p99 was 175 against 399 ms in one pair of runs, and 214 against 279 in another, where the views of all services got worse. With 8 it was 406 against 309. We left it, and instead bounded the threads that arrange values and add up sums. That showed no gain that we could tell from noise.
- **One service is hardly quicker.** Its median is still about 20 ms, and its p99 ranged from 175 to 726 ms between runs of either build. Many of its slow requests overlap a collection, which takes 1 to 2 CPU-s on the 4 GB that is live while models are applied. That needs less garbage from applying.

### A week and a year

`BenchmarkReplayedYear` makes every level of blocks from the same ten minutes, so it has fewer buckets than real history. One request at a time on 4 cores, in ms:

| | Median service: week | Year | Busiest: week | Year |
|---|---|---|---|---|
| Charts | 68 | 125 | 47 | 121 |
| The strip of windows | 341 | 580 | 276 | 538 |
| Operations | 21 | 62 | 232 | 463 |
| Edges | 14 | 95 | 104 | 840 |
| p99 | 41 | 125 | 46 | 112 |
| p99 of every operation | 129 | 435 | 2,235 | 11,330 |

The median service was asked first, and so read the indexes. Half of the last row is decoding blocks into rows, which the other half decodes again.

### Applying, again

`BenchmarkJoins` gives 29 CPU-s for a model on 4 cores, with its files stored. The profile is flat: 7 s decode trees, 9 derive and arrange values, and 5 go to the guide's groups and their places.
Leaving the groups out of the guide would save about 3 CPU-s and 93 MB. A search would then decode 7 to 14 chunks at over 45 ms each, so we kept them.

A search now decodes its services' values side by side. The median of 42 searches fell from 186 to 110 ms, and the slowest from 1,511 to 1,056.
So does a block of details, since one thread of low priority might not have finished three regions' blocks in ten minutes. A model's details then took 13.5 CPU-s, where they had taken 9.0. We did not find out why.
