# V2: a dead callee that is reached by an address loses its failed calls

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** It had 0 of 100, with no mark. Release 732badbd had all.

**Likely cause.** An open call counts for what its span names, and nothing recalls who answered that address.

**Tests.** `ledger/dead_callee_by_address` and `remainders/dead_callee_by_alias` in `test/cases`.
