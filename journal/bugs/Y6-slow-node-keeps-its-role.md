# Y6: a shipper or keeper with a slow network does nothing, and keeps its role

**Status:** open.

**Found by** an independent test of slow nodes, run by a model.

**How it shows.** With its packets 1.8 s late, data or joins passed three minutes of age.

**Likely cause.** Its term ends every few seconds while its lease lives on, and each limit on a stuck role starts anew with the term.

**Tests.** `gray/slow_shipper_keeps_role` and `gray/slow_keeper_joins_nothing` in `test/cases`.
