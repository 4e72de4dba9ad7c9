# G16+: `TracefoldChainBroken` misses a center that is rebuilt at epoch 2

**Status:** open. It is what the fix of [G16](G16-rebuilt-center-no-alert.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** The alert stays silent.

**Likely cause.** It goes by the epoch's number, and no metric has the time of the last break.

**Tests.** None. It has not been reproduced.
