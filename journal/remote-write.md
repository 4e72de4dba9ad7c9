# Sending series by remote write

## The problem

Teams have rules and dashboards on span metrics in Prometheus or Mimir. A stock Prometheus cannot evaluate a rule against the center, so moving to tracefold silently ended their alerts.

The two data models disagree. At the center a window's count can grow for a day, as late spans come. A receiver takes each series' samples in order, never changes one, and refuses those about an hour older than its newest.

## What a sample is

| Option | Why not, or why |
|---|---|
| A gauge with each window's count | Late spans have nowhere to go, and no existing rule reads it |
| The center's own counter, since midnight | It falls at midnight, and a late span for yesterday is lost. A repeat after a crash can have another value, which is refused. Each sample reads a day of sums, and the total drops when retention is shorter than that |
| **A counter by delivery**: each window adds what its models brought | Chosen. It reads one window's files, a repeat is identical, and late spans count when they come, as they do for [rules at the center](rules-at-the-present.md) |

Only the last was built. Its price is state: the totals are a stored file for each region (1.1 MB for 2,100 services), replaced in the transaction that moves the region's place. It also cannot fall. So the service graph, whose calls move when traces are joined, is not sent, and a model that is replaced becomes a debt that later spans pay ([W470](bugs/W470-remote-write-keeps-a-replaced-model.md)).

The sample has the time of the window's end. The time of arrival would spare rules an offset, but a backlog would then read as a burst.

A new series gets a zero 1 ms into its first window, and stale marks go there too. At the window's very start they would collide with the last sample of a series that begins again. The zeros go in requests of their own: Prometheus 2.42 drops a whole request if one sample is out of order, as they are when a window is repeated.

## Failures

- **No queue.** The ledger is the backlog. Prometheus's own queue manager was not used: it reads a write-ahead log, and its package links the cloud SDKs. The client is `client_golang/exp/api/remote`, over `prometheus/common/config` for credentials and TLS. It reads an answer without a limit and hides the status, so two small transports wrap it.
- **A 400 can mean two things.** It refuses samples for good, but it is also what a TLS port says to plain HTTP. Skipping windows for the second would lose their minutes. So each round begins with a request that has only metadata, and nothing moves until that is taken.
- **Prometheus 2.42 answers 500** to a sample before its `out_of_order_time_window`, which would be retried for ever. That answer counts as a refusal.
- **Each request is retried, and not each window.** A receiver that limits the rate would otherwise get a window's first requests again and again.
- **A restored center begins from zero.** Its stored totals are lower than the receiver's, which would read the whole counter as new traffic.
- **A lost window cannot be made right.** It has no samples, but a `rate` across it is low whatever is sent. The gauges say so.

## Cost

One region of the reference topology, 2,100 services at 30,000 spans/s, with the default labels, to a real Prometheus 2.42 on a busy machine. It has 264,620 series.

| | CPU for a window | Time |
|---|---|---|
| First version | 13 s | 12.8 s |
| Labels as sorted slices | 0.8 s | 1.2 s |

The first version reused one `labels.Builder` for a region. That remembers every label that was ever deleted, so the work grew with the square of the series. No test with a few series could show it.
Twelve such regions would take a quarter of each minute, one after another. That is an extrapolation, and Mimir was not run.

## Live counts

They use the same totals and samples, in memory only. Sending what was missed in an outage would page for something that is over, so they begin again at the present.
Their durations are off by default: a histogram makes 18 samples where the counter makes one, every 5 s. A native histogram would be one sample, but receivers must be set up to take it.
