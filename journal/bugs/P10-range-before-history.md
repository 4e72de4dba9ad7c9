# P10: a range longer than the history had no warning

**Status:** fixed.

**How it showed.** On a center that was five minutes old, `increase(x[30d])` gave five minutes' count, with nothing to say so. An error budget over 30 days then looks nearly unspent.

**Cause.** Warnings came from a region's gaps, and the time before its first window is no gap.

**Fix.** A selector warns if the earliest window that it needs lies before the region's first (`warnOfHistory` in `center/prom/storage.go`).
The check comes after ranges, offsets, `@` and subqueries have been turned into windows, so it covers all of them, and the gauges too.
A counter's start at midnight does not count, as its start means nothing.

**Options.** Listing that time under `gaps` would have reached the center's own API too. But a request with no `from` would then always have a gap, and programs take an empty `gaps` to mean a whole answer.
We also weighed leaving out graphs that merely start too early, since their points are absent and not wrong. A sum over regions does step up where a new region begins, so they warn too.

**Cost.** After a region is added, dashboards over all regions warn until their range has passed its start.

**Tests.** `TestAQueryThatReachesBackBeforeTheHistorySaysSo` in `internal/center/prom`, which failed before.
