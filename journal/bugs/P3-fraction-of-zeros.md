# P3: `histogram_fraction` lost spans of zero duration, and was wrong at round bounds

**Status:** fixed.

**How it showed.** With 60 spans of 0 ms, 30 of 40 ms and 10 of 2 s, `histogram_fraction(0, 0.5, ...)` of the classic histogram was 0.3, not 0.9.
Its neighbours were wrong too, in both forms. With spans of exactly 5 ms, the share within 5 ms read 0.30 or 0.33 for 0.35.

**Cause.** Prometheus's engine leaves out its lower bound, so a range from 0 skips the bucket `le="0"`. And it interpolates in a bucket that lies across a bound.
The sums are split at round bounds, but the engine was given buckets that were not.

**Options.**

| | Result |
|---|---|
| Work the fraction out while reading, as for quantiles | Exact only directly around a rate or a sum |
| Give the engine all of our buckets, as a native histogram with custom bounds | Exact, but about 1,400 bounds in each sample. Not built |
| Give it only the query's bounds | Wrong for any other function of the same histogram. Not built |
| **Tell the selectors the bounds** | Exact in any expression, with two more buckets |

**Fix** (`center/prom/fraction.go`). A classic histogram gets the query's bounds as further buckets. A native one keeps its schema, and the spans next to a bound move to the nearest bucket on their own side of it.
A lower bound of 0 becomes minus infinity. The operators `</` and `>/` get the same buckets.

**A wrong guess.** We first blamed the native histogram's zero bucket. That was right all along, but for an upper bound of 0.

**What stays.** A bound that is computed from series is not known when the buckets are made, so it is interpolated.

**Tests.** `TestFractionsAreExactAtZeroAndAtRoundBounds` and `TestHistogramsOfNothingButZeros` in `internal/center/prom`, which failed before.
