# Q19: Attributes counts a request once for each nested server span

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** It had 200 errors of 400, where By value had 100 of 200.

**Likely cause.** It takes every server span as served.

**Tests.** `pages/attributes_count_nested` in `test/cases`.
