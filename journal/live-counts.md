# Live counts

## The problem

An alert fired 79 and 85 s after the first failed request, as nothing shows before a window's seal. The aim was 15 s, or 30 s while a node dies, for at most 50 ns a span and 3 MB a minute.
A prototype had measured counting alone, at 18 ns a span and 1.5 MB. It took every server and consumer span for a request, and had no delivery.

**The times and the bytes are met at the loads that were tried. The 50 ns is not shown:** the lane took 49 to 66 ns on a machine with 40 to 130 runnable threads for 26 cores, and no idle machine was at hand.
In every run that was about a tenth of what walking and encoding the same spans took. [The manual](../docs/internals/live.md#cost) has the last figures. Nothing ran at 500,000 spans/s on real processes.

## Where to count

At the writer, after the acknowledgement. Shards know duplicates and whole traces, but judge them 10 s later, and stall in just the faults that alerts are for.
So a resend counts twice, and a writer must tell requests from nested spans with one batch in hand.

| What is a request | For | Against |
|---|---|---|
| Every server and consumer span | The prototype's 18 ns | A service with two instrumentations reads double, and an idle consumer's empty polls read as traffic |
| The model's rules for every trace | One set of rules | It needs rows and attributes: by estimate 2 µs a span |
| A copy of those rules on raw spans | Quick | They are 600 lines, and change with each bug that is found |
| **Ids and times for the plain cases, and the model's rules for the rest** | The rules exist once | The rest is rationed, at 20,000 spans a second for each core |
| Also take a server with a local parent that is not in the batch for nested | It would mend layers that a batch's end parts | A context that leaks would make all of a service's requests vanish. To count a few twice is the safer error |

Against whole traces, a writer finds exactly the requests of the reference, fleet and direct workloads, of the hotel capture and of Zipkin's. In the OpenTelemetry demo's it finds 16 more than 31,456.
On real processes, one window's live counts equalled the exact ones for all 2,116 services, on each of three center nodes.

## By end or by delivery

A tick of end times is whole only once the next tick's report has come. A rule that waited for that would be 5 s slower, and blind behind a tail sampler; one that did not would read a dip in the newest tick.
So each report keeps both times. An instant query about the present counts by delivery, as the exact series' rules do, and all else goes by ends, which is what makes the two kinds of series comparable.

Which tick is due follows from the region's time in its last message and the center's monotonic clock. A minute's skew either way changes no rule's value.

## Unknown, and still alerting

The two wishes conflict: a silent writer must read as unknown, and a rule must fire while a node is dead. Dropping the ticks that lack a writer would blind rules for 20 s at each death.
So a count above zero is given, with a warning, and only zeros are withheld. `tracefold_live_complete` lets a rule on low traffic guard itself.

The study said that reports are never sent again. Then a burst during a shipper's takeover is never seen. Writers keep their reports in memory, so the next shipper sums the last 30 s again; that is no spool, and a tick's number makes it count once.
In simulation, a single failed request shows within 11 s in all 80 runs, in 64 of which the shipper, the leader or the center dies or is cut off at that instant.

## A region's own

| Option | Why not |
|---|---|
| PromQL on the edges | Each edge would hold ten minutes of the region, and an operator still needs a ruler there |
| Each edge exposes its own counts | 83 edges times 2,100 services are too many series |
| **Any edge sums the region when it is scraped** | It costs nothing unless used. As text, 2,100 services are 9 MB and 0.35 s a scrape, so native histograms are advised |

The buckets are those of a native histogram of seconds, and not the model's of nanoseconds. Moving counts between two grids of eight buckets an octave would have doubled the error of 4.4%.

## The shipped rules

The first rule was the usual one: over 5% of 30 s, and at least 10 failures. **It fired for 269 services in five steady minutes** of the reference workload at 50,000 spans/s, in which 293 of 2,048 services fail over 5% as a matter of course.
"5% and ten more" fired for 82, and a threshold of 10% for 86. The rule now also asks for ten more than three times the service's own share of the last 4 minutes.
At 100,000 spans/s it fired for the 20 planted services and for one other in five minutes, which began with the region's start. That one was not looked into. The price is that it ends some minutes into an outage.
The rule on latency, p90 against 4 times the earlier p90, fired for one service; p75 against 3 times the earlier p90 fired for none.
The overview's list uses Wilson's bounds on both shares, and named no service in the steady run.

Those rules then showed two faults at 12 regions. With a point for each tick of each series, the one on latency passed a query's 512 MiB, and the one on failures took 1.6 s. An instant query now adds its range into one point, and skips the reports outside it: 1.1 and 0.8 s.
A query also held its region's lock at first, so a slow graph would have delayed the next report, and the two sides of a ratio could differ by one.

## The cost of a span

Runs of one build differ by a quarter on that machine, so these are from `perf` and from profiles, in ns a span.

| Change | Gain |
|---|---|
| Buckets from a float's bits and 16 steps, in place of the model's tables of 40 kB | About 5 |
| Two bit sets find the few traces in which a request may be nested, in place of a table of all spans | About 7 |
| Writers' reports are not compressed | 3 to 4 |
| Tables are used again from tick to tick; a cell of the same status first | None that the runs could show. Fewer allocations are left to the collector, which the benchmark does not time |
| **Failed:** looking for `error=true` once in a batch's distinct attributes, and not in each request's | 10 against 7, with or without branches. A batch has too many distinct ones |

What is left is 7 for those attributes, 8 for finding parents, and about 15 for misses of the cache in a table of a few MB.
The first could be a bit of the encoder's word, which has none to spare, or be remembered by shape. The last could go if a writer only appended each batch's cells, and left all adding to the shipper, but that needs another bound on its memory.

Reports every 2.5 s would take 2.5 s off the slowest trial. They were not built, as the costs of reporting and summing would nearly double.
