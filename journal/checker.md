# The checker

## The problem

It must judge exact counts and percentiles within 1.1% on hundreds of millions of spans, when some requests were never
answered, without trusting any of the product's code.

## Decisions

- **A record lists every span**, in 5.0 bytes (100 MB for 20 million). Sums for each window would be smaller, but the
  sender would have to know the window's length, and could not tell a bad clock or a late span, which depend on when each
  request was answered.
- **Durations are 16-bit steps of a natural logarithm**, 0.067% wide. The product's error can reach 1.083% against a gate of
  1.1%, so the checker's own rounding must not add to it. It compares with the whole step, and so reports an error up to
  0.067 points too low, never too high. On real runs the worst is 1.08%.
- **Unanswered spans still bound the percentiles.** Skipping such keys would blind the check exactly during faults. If a
  count includes k of them, a percentile lies between its value with the k shortest and its value with the k longest.
- **A span with a bad clock is allowed in each window near its arrival**, and then its service's total over all windows
  must be exact. Without the second rule, both dropping it and counting it in two windows would pass.
- **A flag excuses little.** A coarsened service is still compared key by key, unless it shows a name that nobody sent.
  Only then does the check fall back to its totals.

`TestVerdicts` damages a naive center in one way at a time, and requires that exactly the right verdicts fail.

## What it asks of the center

Against a center of one core, a check of the full workload took over 20 s a window and was abandoned. It fetched a pprof for each of
2,100 services, at about 10 ms of the center's CPU each, and regenerated three services in every window. On a region of 6 million
spans a window, with one other region beside it, the center spent this much on one window:

| Request | CPU, s |
|---|---|
| `operations` | 0.85 |
| `edges` | 0.13 |
| `profiles`, which is new: every service's totals, read without the stacks | 0.10 |
| One service's `export` | 0.4 to 2.2 |

So every service's totals now come from `profiles`, and only 16 services a window are fetched as pprof, to see that their stacks add up
to the same. A large region regenerates three services in all, not three a window. Counts, percentiles and totals are still compared for
every key of every window.

## Calls between services

Joining 300 million spans by id would take 16 bytes a span and every region's records in one place. The generator knows each span's
parent, so the record names its service and region instead, and a region can be checked alone. A test holds that against a receiver that
does join by id.

The checker cannot know which calls a seal cut, so it estimates them from when the two spans were due. It keeps those apart from the calls
across a border, which are far more and would hide them. Two things went wrong.

- **Eight calls were missing after a load that had fallen 90 s behind.** I had judged whether a caller was sent before the load stopped by the
  time of sending, where it depends on the schedule. The record now says how far behind each request was.
- **Replaying the Zipkin capture gave 55 calls for 53.** That was the product. Where a client and its server share an id, and a seal cut a child
  from them, the child could be joined to the client.

## What it cannot see

After the run, nothing public says which model brought a span. If the region put a punctual span into a later model, the
counts would still be right and the data age would look a window too good. The benchmark therefore polls the center
during the run, and counts spans that a window gains after it was applied.
