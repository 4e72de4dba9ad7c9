# Q6: cards give the all-clear for a range with no data

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** They do so for a moment in a region's gap, and for a baseline with no windows.

**Likely cause.** What is unknown is worked out for the page's range, and not for the two that are compared.

**Tests.** `pages/all_clear_without_data` in `test/cases`.
