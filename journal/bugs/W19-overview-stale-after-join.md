# W19: the table of services keeps a count from before a join

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** It showed 600 requests, while `operations` had 200.

**Likely cause.** Its cache's key does not include the joins.

**Tests.** `ledger/overview_stale_after_join` in `test/cases`.
