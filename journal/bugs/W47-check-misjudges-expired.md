# W47: `check` misjudges expired history

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** `tracefold check` reports broken promises for windows whose models have expired, and passes if everything has.
It said that a service had 0 samples of 70,934, for windows that had only their sums.

**Likely cause.** `tools/check` reads neither `sums_only` nor the answers' gaps, and passes with no window checked.

**Tests.** `restore/check_misjudges_expired` in `test/cases`.
