# W43: a range selector repeats or skips windows of another length

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** Where windows have had several lengths, functions such as `sum_over_time` repeat or skip some, with no warning. `rate` and `increase` are right.
After a region was rebuilt with another window, 120 spans read as 360, or as 40.

**Cause.** `newGrid` stepped by the regions' present lengths, and gave every region a sample at each step. So regions with different lengths in one selector had the same fault, and an instant within old, shorter windows showed a later one.

**Fix.** The step divides every length that the range has had, and a region has a sample only where one of its windows ends.

**Tests.** `TestEachWindowIsOneSampleWhateverLengthOthersHave` in `internal/center/prom` failed before. The first to show it was `readers/window_samples_of_other_lengths` in `test/cases`.
