# X5: dropped values show on calls to another region

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** `edges` and PromQL still give the caller's namespace and environment.

**Likely cause.** Those calls are stored with the callee's sums, where only that region's keys are hidden.

**Tests.** `ledger/dropped_key_shows_in_other_region` and `procedures/dropped_key_in_other_regions_calls` in `test/cases`.
