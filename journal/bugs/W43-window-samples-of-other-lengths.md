# W43: a range selector repeats or skips windows of another length

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** Where windows have had several lengths, functions such as `sum_over_time` repeat or skip some, with no warning. `rate` and `increase` are right.
After a region was rebuilt with another window, 120 spans read as 360, or as 40.

**Likely cause.** `newGrid` in `center/prom` steps by the regions' present lengths, and not by each window's end.

**Tests.** `readers/window_samples_of_other_lengths` in `test/cases`.
