# L13: an empty model replaces the last confirmed one

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** When both ends lose etcd's data, that window's spans are gone, though its files are intact.

**Cause.** A center that recovers from its files holds back the last delivery, which the region may send again. It looked at those files again only if the next delivery left a gap, and a region that starts anew leaves none.

**Fix.** The center looks at its nameless files before any break in the chain, and after a restore. It applies those that do not follow the new entry, as they can never come again.
A stored model that turns up after its window was decided counts as a second one, if it follows an entry of the ledger and replays nothing.

**Tests.** `TestTheLastConfirmedWindowOutlivesBothEtcds` and `TestACrashAfterAnyWriteOfADeliveryLosesNothing` in `test/sim`, and `ledger/last_window_lost_with_etcd` in `test/cases`.
