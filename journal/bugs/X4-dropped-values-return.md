# X4: dropped values return after a roll-up or a loss of etcd's data

**Status:** fixed.

**Found by** an independent test of the operator's procedures, run by a model.

**How it showed.** Routes and hosts that had been hidden show again for good.

**Cause.** Data was taken to lack a key from the window after the heartbeat that first named it. Earlier models have spans in such windows, and the time itself was lost with etcd.

**Fix.** Each model [lists the keys that it lacks](../lists-of-dropped-keys.md). After a loss of etcd's data, the newest stored list also stands in for the region's heartbeat, so nothing shows while the region is away.

**Tests.** `TestADroppedKeyOfEarlySpansStaysHiddenInARollUp` in `internal/center`, `TestADroppedKeyIsInNoAnswerWhateverBefallsTheCenter` in `test/sim`, and `procedures/dropped_key_returns_with_rollup` and `ledger/salvage_shows_dropped` in `test/cases`.
