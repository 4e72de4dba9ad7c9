# G16: the alert for a broken chain missed a rebuilt center

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** With the real Prometheus, `TracefoldChainBroken` did not fire after the center was rebuilt.

**Cause.** A rebuilt center began at epoch 1, though it had recorded a break. The rule also looked only for a rise, and one sample of 0 blinded it.

**Fix.** The break counts, so the epoch is 2. The rule fires on any change between epochs above 0.

**Cost.** None measured.

**Considered, or wrong at first.** A center that is rebuilt while it is at epoch 2 still shows no change. `TracefoldWindowsLost` fires then.

**Tests.** `TestARebuiltCenterCountsItsBreak` in `internal/center/ledger`.
