# L91: a replaced edge takes long to get ready while its link is cut

**Status:** fixed. The fix of [L36](L36-receipt-without-its-model.md) caused it, and no release had it.

**Found by** an independent test of the fixes for recoveries, run by a model.

**How it showed.** With the center down, one of eight edges was replaced. It failed `/readyz` for 54 s, in place of 16. One of ten took 72 s, in place of 6. The receipts of spooled models lacked a copy for that long.

**Cause.** Only the holders of a model may take its receipt, but each waited 10 s for every candidate before it.

**Fix.** A holder of the model does not wait for its turn.

**Tests.** `TestALabelFollowsItsOtherFileWithoutAwaitingATurn` in `internal/node/store`.
