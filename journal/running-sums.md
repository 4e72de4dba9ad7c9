# Running sums, and how queries share the cores

Up to [With exact counts and doubts](#with-exact-counts-and-doubts), the figures and the names of benchmarks are those of b28d206d, which was never released. The sections from there on are about today's code.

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

## With exact counts and doubts

b28d206d knew nothing of the exact counts of spans sent and received, of doubts, of calls that are named by what other regions know, or of blanked credentials. Each of those touches a running sum.

| What | How it fits |
|---|---|
| Joins that are made again | A file of joins has a name of its own, so the old one leaves the sum's list and the new one enters it. A drawn test compares every running sum with a fresh total |
| Dropped keys | They are part of a sum's question. If they change while it moves, it is thrown away, since rows would be subtracted under other dimensions than they were added with |
| Names of peers | A call to a host gets its name from what the center knows, and that grows. At first any new service threw away every sum of calls. A sum now keeps an immutable snapshot of the names, and is made again only if one of its own peers is named otherwise |
| Doubts, and the marks of `receive` spans | They took two scans of all calls for each answer, which cost more than the answer. They are running sums too |
| Rules | They ask by the time at which models were applied, and each call is still read once (`TestARuleReadsEachCallOnce`). Shifting each region's range keeps them on one sum |
| Lists of services | b28d206d listed stored names. They are blanked now, and those that then agree are listed once |

### Root spans

TraceQL's `nestedSetParent < 0` is on the first screen of Traces Drilldown, and was [counted in the rings](counting-in-rings.md). The tables by operation marked roots already, and from sums version 9 the totals do too.
So such a query is a running sum, needs no investigator, and reaches back 13 months. A range that an earlier release summed still goes to the rings, since its totals would count no roots.

Two tests used that query to mean one that only the rings answer. `TestWhatCannotBeAnsweredGetsAPlainError` and those of `rings_test.go` now use `span:parentID` for that, and `TestRootSpansAreCountedFromTheSums` checks the roots.

### The rig

`BenchmarkReplayedHour` replaces `BenchmarkStoredHour`, whose files were roll-ups. Its models are of the workload `fleet`, with a seed that nothing was tuned to, at 500,000 spans/s. Three minutes of two regions are real, and the rest repeats them.
It has no blocks of details, and waits for no disk, peer or bucket. All figures are of single runs on a 32-vCPU VM at a load of 40 to 130, so CPU time says more than wall time, and even that varies by half.

### What the profiles showed

| Cause | Change | Before | After |
|---|---|---|---|
| Each file has 100,000 rows that say who answers at a host, nearly all as the last file did. A query of edges waits for them to be learnt | A row is learnt once an hour | 500 ms a file; 12,200 CPU-ms for one service's edges | 60 ms; 128 |
| Counts of calls were read from tables that are mostly histograms and dimensions | Copies with counts alone, of 4 MB in a minute's 71 | Jaeger's graph after 12 deliveries: 15 to 17 CPU-s | 10 to 11 |
| The overview listed the services of earlier hours by adding up their rows | It reads the indexes | The list of services after 12 deliveries: 9 to 13 CPU-s | 4 to 5 |
| It made a histogram for each region | Counts by region, and one histogram | | 1.6 |
| Its readings of each service and window took 600 to 850 MB, and so never fitted in the cache | They are packed, and have a part of the cache that answers cannot empty | Its changes after 12 deliveries: 340 CPU-s | 34 to 48 |
| It made a series for each version, status and sampling rate, only to add them up | `Outlines` goes from the rows to one service at a time | Its first answer: 170 to 232 CPU-s | 134 |
| It read the graph of calls before each change again at every delivery | The graphs are kept | A third of those 34 CPU-s | Not measured alone |
| An index took 420 kB, and a year's graph needs over a thousand | Empty tables take no memory | A service's p99 for each day of a year: 1.8 to 2.3 CPU-s | 0.7 to 1.3 |

Those figures are for a range of ten minutes, on a node that did nothing else. In the overview's runs the earlier minutes had another seed's models, so it found far more changes than a real fleet has.

**A wrong guess cost the most time.** For several runs the cost after a delivery was taken for that of moving a sum, and rows were made cheaper to add. A trace of each move then showed that nothing moved: one rule over the whole service graph,
which the same run asked, has about ten sums and answers of its own, and they pushed all others out of the cache. Time one route at a time, and check that it is doing what you think.

### Results

One request at a time for an hour of a service drawn at random, at the median of six, on 4 cores. This was before the changes to the overview.

| | Wall ms | CPU ms |
|---|---|---|
| `/operations`, `/windows`, `/profile` | 17 to 36 | 32 to 50 |
| PromQL and TraceQL | 28 to 84 | 30 to 140 |
| The service page's tables, strip and charts | 34 to 118 | 64 to 216 |
| Its attributes, changes and call trees | 154, 308 and 358 | 203, 665 and 620 |
| 20 traces in the UI | 189, and 466 at worst | 156 to 320 |
| 20 traces in Jaeger | 1,024 | 1,078 |

All services over ten minutes, on 6 cores. Wall ms, and CPU ms:

| | From nothing | Nothing changed | All 12 regions delivered |
|---|---|---|---|
| Overview: services | 1,341, 5,380 | 4, 4 | 432, 1,617 |
| Overview: changes | 35,228, 134,354 | 3, 3 | 8,093, 33,609 |
| Jaeger's graph | 4,799, 16,537 | 1,979, 1,930 | 2,409, 11,265 |
| Rule: share of errors | 2,609, 11,130 | 34, 38 | 1,134, 3,581 |
| Rule: p99 | 375, 1,275 | 54, 57 | 322, 663 |

`BenchmarkReplayedYear`, in CPU-ms:

| | Median service: week | Year | Busiest: week | Year |
|---|---|---|---|---|
| Charts | 358 | 685 | 196 | 459 |
| The strip of windows | 905 | 477 | 503 | 825 |
| Operations | 216 | 344 | 2,482 | 5,975 |
| Edges | 425 | 690 | 1,625 | 4,918 |
| p99 | 123 | 1,331 | 136 | 696 |
| p99 of every operation | 285 | 2,685 | 4,081 | 15,739 |

One run had ten operators and three models a minute, at a load of 230 to 250 on 26 cores. The node got under two cores, and its threads of low priority nearly none. It says nothing of a node that has its machine to itself, but it does show a weakness:
the overview's changes and Jaeger's graph never answered, and a service's edges took 12 s, as they wait for names that are learnt at low priority. Most other routes of one service took 0.1 to 1.5 s.

### Thirteen months

`TestClientsReadThirteenMonths` has traffic on eight days, one or more for each length of step, and the region is down on the others. With traffic on all 396 days it had not delivered them after 50 minutes, so that form was dropped.

### What stands in the way

1. **The whole graph with percentiles** took 278 CPU-s for ten minutes of this fleet, over several requests that ran out of time. See [the next section](#the-whole-graph).
2. **A rule over the whole service graph** took 43 to 64 CPU-s after each round of deliveries. That section has it too.
3. **The overview's changes** judge every service of a region again when it delivers, at about 0.7 CPU-s. The cause of a new change is looked for in the models' values, at 45 ms or more for each chunk.
4. **Blocks are slow to decode.** The year of the busiest service's operations takes 5 CPU-s, of which 70% unpack series of histograms.
5. **Jaeger's 20 traces** took 1.0 s at the median, against 0.2 s for the UI's list, which needs no attributes. Half of it decodes the values of every service in those traces.

## The whole graph

These runs are of `BenchmarkReplayedHour` with `-variant fleet -rate 50000`, which is a tenth of the spans above. The graph is nearly as costly: 43,000 edges, and 153,000 rows of `/edges` in 102 MB.
The rig had 20 minutes of history, 12 threads, no limit of time, and a soft limit of 5 GiB on memory, which makes the collector's share larger than on a node. The VM's load was between 50 and 350.
Each figure is of one run, in CPU-seconds. The first build ran twice, at the highest load and at the lowest. All builds gave the same bytes for `/edges`, and the same values and warnings for the rule.

| Build | `/edges`, ten minutes, from nothing | The rule, from nothing | The rule, once all regions have delivered |
|---|---|---|---|
| Before | 251 and 247 | 45 and 43 | 24 and 22 |
| Blocks are unpacked and named in reused memory, and only the histograms that count are copied | 167 | 43 | 23 |
| The callees' spans are read without naming peers, and the rule's read of earlier windows keeps its running sum | 148 | 48 | 15 |

The last row's first change concerns only `/edges`, and its second only the rule.

**We expected something quadratic, or repeated for each edge, and found neither.** `/edges` reads 1.5 GB of compressed rows with histograms in four passes, and 0.5 GB of counts for its marks and doubts.
It took more than 1672ed94 because the exact counts are a fourth pass, and the largest. About half of its time was the collector's. Each block was unpacked into new memory, copied to name its peers, and then kept whole for the few histograms that a pass wanted.

The rule corrects for calls that joins withdraw, and for that it reads each edge's calls by window, from the oldest window that lost any. A running sum belongs to a length of range, and that length changed from run to run.
So such a run built a new sum of 105 MB, and left the last one in the cache. Starting the range ten minutes back did not help, since the oldest window can be earlier. It is now open at its start.

### Refusing it

| Option | Verdict |
|---|---|
| A limit on the bytes to read | Not built. What ends in time depends on the cores, their load and the running sums. A limit that refuses nothing which would have ended lets most hopeless requests pass |
| Refuse a read that needs twice the time that it has left | Failed. For an hour on 4 cores the first read needed about 32 s, so it ran until its 30 s were over, though three more were to come |
| Refuse when the read's pace, times the reads that are left, gives twice the limit | Chosen |

With 4 threads and the usual limits, an hour is refused after 6.6 s and 19 CPU-s, where it failed after 30 s and 95. Ten minutes are answered after 33 s and 111 CPU-s.
A refused request loses its work, so other views do not give up early: they are asked again until their running sums are made.

### What stands in the way

1. **The size of the answer.** The route's own goroutine, which builds the rows and writes 102 MB of JSON, took 4.7 CPU-s in the first build. So 500 ms needs another answer: pages, or counts without percentiles, as Jaeger's graph has.
2. **Its sums cannot be kept.** They take 1.7 GB, and a node with 8 GiB has room for 1.25 GB at most. Of the 148 CPU-s, 48 find and add rows, 33 are the collector's, 24 are zstd, 14 work out percentiles and 9 name peers.
   Three of the passes read one table. One pass for all three would save about 15 CPU-s, by arithmetic.
3. **The rule still moves about ten sums,** and each unpacks the same new files again. A block of counts is so small that reading its Huffman table was 11% of the rule's time. Those sums take about 350 MB, and we did not measure again whether they push out the overview's.
4. **Doubts read the range again,** with a window more on each side, for the services that seem to have served too many calls. That is no running sum, since those services change.
