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

## What it cannot see

After the run, nothing public says which model brought a span. If the region put a punctual span into a later model, the
counts would still be right and the data age would look a window too good. The benchmark therefore polls the center
during the run, and counts spans that a window gains after it was applied.
