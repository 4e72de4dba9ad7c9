# W47: `check` misjudges expired history

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** `tracefold check` reports broken promises for windows whose models have expired, and passes if everything has.
It said that a service had 0 samples of 70,934, for windows that had only their sums.

**Cause.** `tools/check` did not read `sums_only`, and passed with no window checked.

**Fix.** Of a window that has only sums, it checks counts and percentiles, and notes that it left out profiles and traces. If all of a region's windows have expired, it ends with an error.

**Cost.** None.

**Tests.** `TestVerdicts` and `TestNothingToCheckIsNoPass` in `internal/tools/check`, and `restore/check_misjudges_expired` in `test/cases`.
