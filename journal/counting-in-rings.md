# Metrics by any attribute

## The problem

TraceQL's metrics came only from the sums, so a query of any key that was no dimension got 400. So did every graph on Traces Drilldown's first screen, which asks for root spans.
The regions' rings hold every span, but also every resend, on whichever node it reached. And a node reads only some 400,000 spans a second.

## Three sources

A query goes to the sums, then to the models' counts of one key, and then to the rings. One source answers all of it.
Joining the models' old windows to the rings' new ones was not tried: the two treat arrays and long values differently, and a graph would change its meaning halfway.

The plan was to answer root spans from the sums. They have no such column, and adding one changes the stored sums and what a model must say of each row. That was a mistake: the tables by operation had the column already. It is now in the totals too, and root spans [come from the sums](running-sums.md#root-spans).

`ValueCounts` could not serve as the second source. It merges a span's key with a resource's, and gives values as text. `KeyCounts` keeps both, and fails if anything is not exact, which includes a total that differs from that of the sums.

## Counting each span once

Nodes cannot count by themselves, since a resend may be on another node. Each lists 18 bytes for each matching span: a hash of its identity, its request's lot, its group, its step and its duration's bucket.
The node that ships removes copies and adds up. For 1.2 million spans that is 22 MB inside the region, and a few kilobytes on the link.

Removing whole requests by their digest would cost less, but would count twice a span that comes again in another request. It was not built.

## Sampling

These were weighed on paper, and only the last was built.

| The sample is by | Why not, or why |
|---|---|
| Trace or span id | Copies stay together, but every request must still be inflated, which is the whole cost |
| Slices of time | Copies stay together. But at 500,000 spans/s the budget is a few seconds of an hour, and a request spreads over up to 5 s |
| A random number for each request | A resend doubles the chance of its spans |
| A hash of the request's summary in the index | It needs no read, and a resend has the same. Spans that come again in another request are left |

For those, a span seen under n lots gets the weight 1 - (1 - 1/p)^n, whose mean is 1 for any number of copies. At a small p the second copy is hardly ever seen, so the correction is then right only on average. The manual says so.

A node reads in the order of the lots, in turns that grow by an eighth, and reports the lot at which it stopped. The region uses the lowest of those. So no rate is chosen beforehand, and a busy node gives a smaller sample and no later answer.

## Bounds

The variance is summed over requests, since their spans are sampled together. The upper bound is that of a score interval, and the lower is never less than the spans that were seen.
The test's requests have 1 to 60 spans that share a pod, a speed and mostly a tenant. It samples 2%, 10% or 50%. These are the shares of points within their bounds, over seeds 1 to 8, with and without spans that come again in other requests:

| Function | Points | 1.96 deviations: all, and the worst run | 2.5 deviations |
|---|---|---|---|
| `rate` | 4,378 | 99.0%, 97.4% | 99.96%, 99.5% |
| `count_over_time` | 3,704 | 99.4%, 98.4% | 99.97%, 99.6% |
| `histogram_over_time` | 22,767 | 99.6%, 99.1% | 99.94%, 99.7% |
| `quantile_over_time` | 4,452 | 100% | 100% |

The first guess was that a variance from few requests needs 2.5. It did not, and with it one run failed the test's check that some bounds are narrow. The bounds of quantiles are too wide, as each request counts as one draw.

## On real processes

Two regions of three edges, each with two processors, ran on a machine whose load was over 100. One request in twenty was sent twice, and spans had 14 attributes.

| | |
|---|---|
| Two keys of 1.2 million spans, in ten minutes of one service | Exact, in 1.7 to 2.0 s (six runs) |
| The same with `sample=0.1`, and `0.01` | 0.21 to 0.26 s, within 13%; 0.03 to 0.07 s, within 48% |
| Six of those at once | Estimates, in 4.7 to 5.3 s |
| Acknowledgement p99 of a trickle meanwhile, in four runs | 18 to 25 ms, against 15 to 18 ms just before |

On the fleet workload at 4,000 spans/s, the rings equalled the sums for all 1,758 services. Of 185 queries by one key that the sums or the models answered, 165 equalled the rings.
The other 20 were of dimensions that have an old and a new name. The sums took those as one, and the rings did not, which was [W370](bugs/W370-dimension-names-in-rings.md).
Values that the sums derive, such as a route from a path, still exist only there.

Nothing was measured at 500,000 spans/s.

## What failed

- At first four counts ran at once, and of six the other two were refused. Drilldown asks one for each attribute on its screen. Now two get many rows and sixteen get few, in the same memory.
- A comparison gave up any attribute with over 1,000 values, which on the fleet workload included the service's name. The limit is now 8,000, and the service goes last.
- A node that had not heard of a newly dropped key listed its values. The node that ships now compares the nodes' lists of keys, and asks again if they differ.

## An independent test

It ran on real processes, against its own count of what it sent: resends whole and in part, late spans, odd values and ids, 5,000 and 22,000 groups, a ring that had wrapped, nodes that were killed or wiped, and a region of 1672ed94.
The counts were right or said what they lacked. Credentials, and a key that one edge of each region dropped later, were in no label, filter or comparison. It found W370 and [W371](bugs/W371-marks-missing-in-ring-counts.md).

One difference was left. For a range that begins before a region's first window, the sums divide a rate by the time since that window, and the rings by the whole range.
The rings may hold spans that ended before that window, so the shorter time could make their rate too high. They now [leave those out](bugs/W372-what-counting-in-rings-leaves.md), and divide as the sums do.

## Roles

Viewers may not count in the rings. A floor on the size of a group would not protect a span, since two counts that differ by one condition still give it away.

## Tests that changed

`TestAMistakeIsNamedWithItsPlace` no longer expects refusals of `&>>` and `compare`, and has their mistakes. The five queries that were refused because the sums cannot answer them now get a viewer's 403 with the same reasons, and `rootName` gets another 400.
`internal/span/exact/count_test.go` has their answers.
