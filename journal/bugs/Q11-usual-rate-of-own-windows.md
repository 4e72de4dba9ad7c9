# Q11: the usual error rate is that of the value's own windows

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** It read 20% for 2.4%.

**Likely cause.** Each model's rate is weighted by the value's own spans.

**Tests.** `pages/usual_rate_of_own_windows` in `test/cases`.
