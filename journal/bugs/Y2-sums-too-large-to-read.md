# Y2: the center confirms sums that it can never read

**Status:** open.

**Found by** an independent test of limits and budgets, run by a model.

**How it shows.** Queries then fail with "corrupt data". If the names do not compress, the center cannot store the sums, and the region stops.

**Likely cause.** Each name is written again for each window, and nothing bounds a block as it is written.

**Tests.** `limits/sums_too_large_to_read` in `test/cases`.
