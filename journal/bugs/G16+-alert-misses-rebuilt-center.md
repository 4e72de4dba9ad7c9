# G16+: `TracefoldChainBroken` misses a center that is rebuilt at epoch 2

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it shows.** The alert stays silent.

**Cause.** It went by the epoch's number alone.

**Fix.** That of [W46](W46-alerts-miss-restored-center.md): it also goes by the time of the last break.

**Tests.** `deploy/alerts_test.yaml`, with an epoch that stays at 2.
