# Q5: two regions' different troubles show as one change

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** Errors of 30% in r1 and a slower r2 read "in r1, r2: error rate 0 → 15%".

**Likely cause.** Findings are grouped by time alone.

**Tests.** `pages/two_troubles_merged` in `test/cases`.
