# A center that is busy

**The problem.** With twelve regions on seven nodes of 4 cores, the center was 63% idle, yet a model took 20 s to apply at the median and 60 s at worst. All regions deliver within the same 20 s, so a node gets both of its models at once.
[Applying a model](applying-a-model.md) is about the work itself. This entry is about when it is done, and what was done twice.

| Cause | Change |
|---|---|
| Models that are still crossing a link have a quarter of `memory_bytes`, which is 2 GiB by default on such a node. A reference minute needs 1.7 GiB. So the second model waited until it was whole | It borrows from the memory for whole models. A whole model that has waited 30 s recalls the loan, which ends only a borrower that then waits 5 s for its link |
| After 3 s without a chunk, all early work on a model was thrown away. A busy node can cause such a stall itself | The work stays for up to a minute, unless the region has begun another delivery |
| An answer that took over a minute was begun again | [D410](bugs/D410-answers-begun-again.md) |
| One node joined the calls of all regions | [Each region has an owner](region-owners.md) |

A block of details decodes ten models again. It waits while the node applies one, for up to a quarter of a second for each megabyte. It takes five times a model's size of the same memory; we measured 210 MB for 56.

## Two models at once

One ledger on 4 cores of a busy machine took two reference minutes of 56 MB, with reads paced as if each crossed a link in 16 s. The pacing was rough, and let the file's last megabyte through at once. The builds took turns, twice.

| | The first is applied after, s | The second | Peak live heap, MiB |
|---|---|---|---|
| Before | 16.2; 16.3 | 22.4; 25.6 | 1,330; 1,556 |
| With the loan | 17.2; 36.9 | 17.9; 36.9 | 2,982; 2,754 |

Other programs shared those cores, and applying has the lowest priority, so the second run with the loan mostly shows that they were taken. Two models take 48 to 64 CPU-s, so 4 cores cannot do it in much under 16 s.
The other changes were not timed by themselves, and have tests in simulated time.

## Options that lost

| | Why not |
|---|---|
| Give crossing models half of the ledger's memory and whole ones the rest, but make both larger | Queries and their caches have the other half of `memory_bytes` |
| One pool for both, with no recall | A slow link would hold up the node's other region for as long as it took |
| Recall a loan at once | On an overloaded node the borrower is slow for lack of cores, and ending it would repeat its work |

## Queries against models

With 50 operators, the same seven nodes were 95% busy, and data grew to over 400 s old. [D660](bugs/D660-a-center-fed-its-own-overload.md) lists the causes and the fixes.

The rig is `BenchmarkReplayedHour` with `-applied 2` and 12 GiB of memory, on 4 cores, with models of the reference workload at 500,000 spans/s and seven operators. Other programs shared those cores, and left it between one and 3.5 of them.
So its wall times show little more than the direction. Each row is one run.

| Build | Operators | Cores that it got | A model took, s | Applying's share of the CPU |
|---|---|---|---|---|
| Before | 7 | 2.0 | 80, 103, 105: it fell behind | 56% |
| With the usual weight, fewer turns and places for requests | 7 | 2.6 | 58, 51, 44, 48 | 56% |
| And running sums that are kept | 100, without pauses | 3.5 | 80, 79, 96, 80 | 45% |
| And pauses after each request, by one more of its lengths for each 5 s behind | The same | 1.9 | 59, 82, 124 | 52% |

**We expected the priority to be most of it, and it was not.** With the second build, half of the queries of all services still failed after 30 s. A trace of every running sum showed why: a request that ran out of time threw its sum away, and the next began from nothing.

On separate machines, at 92924185, nearly all windows of the first six minutes went to their owners. Later, three regions strayed to the next node and stayed. In the operators' first three and a half minutes, 6 rules over the whole graph failed, where 30 had in three. **Data still grew to 243 s old,** and a model took 20 to 96 s to prepare.
A node's process got 2.3 to 3 of its 4 cores, as hosts and tunnels had the rest, and applying had about 40% of that. Two places did not hold queries back enough, since one request reads and decodes on many threads.
So a place now stays empty for a while after each request, by one more of its lengths for each 3 s that the node is behind, and all turns then have a quarter of the cores. That step has tests in virtual time, and had not run on separate machines when this was written.

| Option | Why not |
|---|---|
| Run every query on a thread of low priority | A goroutine cannot inherit a priority, and queries start many. They would still take Go's processors in equal turns |
| Keep long queries at low priority while a model is applied | They would get a twelfth of a core, and hold their running sums meanwhile. One turn at the usual weight bounds them as well |
| Refuse all queries while a node is behind | Rules and the page of status would fail for as long as a backlog lasts |
| Have a region with a backlog go home only after a window that kept it waiting | It wastes less of the link, and ran on separate machines. When a node died there, the next got five regions, finished no window, and so kept them all. A region now goes home at once, which has not run there |

### What the queries gained

These are CPU-seconds with `-quiet`, after each of three rounds in which all twelve regions delivered. The builds ran one after the other, and the machine's load alone moves such figures by up to 40%. Their answers had the same bytes, but for one whose marks depend on the clock.

| | Before | Counts without Huffman tables, and each service's blocks in a row |
|---|---|---|
| The rule over the whole graph | 25.3; 20.6; 27.0 | 14.5; 10.2; 16.2 |
| Jaeger's graph | 6.5; 6.8; 3.7 | 6.8; 6.2; 1.7 |
| Jaeger's graph, from nothing | 97 | 54 |

By itself, the first change takes unpacking a minute's two tables of counts from 27 to 9 ms, for 0.3 MB more. By the profiles, the second took finding and adding rows from 24% of adding up to 15%.
The overview's changes now estimate each service's bursts once and not seven times, and unpack each window once and not twice. The marks work out once how far calls are joined. Neither was timed afterwards; they had been about a fifth of that view and a tenth of the queries about one service.

### What is left

- **A model is no cheaper.** Applying took 39 CPU-s here, and its answers and joins 18. No function has 5% of applying.
  The joins miss the cache in maps of a million ends. Smaller batches would mend that, but each batch reads the other regions' lists again, so it needs a run on separate machines.
- **The rule still moves about ten sums,** and builds them again when regions fall into other groups. One group with shifts, as for spans, would change what it withdraws.
- **The overview makes every region's tracks again** after any delivery, for 4 CPU-s before the change above.
- **20 traces are no quicker.** Half of their time decodes the values of every service in them.
- Nodes with `memory_bytes` of 12 GiB had 11 GB resident, which is at the heap's limit. How much of their time in the kernel came of that was not measured.
