# X4: dropped values return after a roll-up or a loss of etcd's data

**Status:** open.

**Found by** an independent test of the operator's procedures, run by a model.

**How it shows.** Routes and hosts that had been hidden show again for good.

**Likely cause.** Whether a file needs hiding is judged by its time, which a roll-up moves. The time of the drop is kept only in etcd.

**Tests.** `procedures/dropped_key_returns_with_rollup` and `ledger/salvage_shows_dropped` in `test/cases`.
