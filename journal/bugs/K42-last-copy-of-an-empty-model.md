# K42: the simulation says that the center removed the last copy of an empty model

**Status:** open.

**Found by** seed 5016 of `TestRandomFaultsWhileAModelIsMadeAgain`, which was one of 100 fresh seeds. It fails 29 of 30 runs, and 15 of 16 on 1672ed94.

**How it shows.** The region is down for a whole window. That window's empty model is delivered behind one that cannot be read, so the center refuses the delivery. The custodian then reports that the center removed the last copy of the empty model. No other check fails, so the counts are exact.

**Likely cause,** from the log alone. The center discards what it had staged for the refused delivery. The region still has the model, but so small a one is in its spool's entry and not in a file, where the custodian looks. If so, the check is wrong. That has not been traced, and no fix was tried.

**Tests.** `TestTheCenterRemovesNoLastCopyAfterADeliveryThatItRefused` in `test/sim` is expected to fail.
