# Q14: By value stops at 500 values with no notice

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** Its rows had 2,000 of 2,400 requests.

**Likely cause.** The answer has no mark for the cut.

**Tests.** `pages/by_value_stops_at_500` in `test/cases`.
