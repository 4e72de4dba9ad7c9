# W8: sums that are made again double the joined calls

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** 200 calls showed as 400, with no mark.

**Likely cause.** The new sums use today's services and rules, while the stored joins withdraw the old rows.

**Tests.** `ledger/remade_sums_double_calls` in `test/cases`.
