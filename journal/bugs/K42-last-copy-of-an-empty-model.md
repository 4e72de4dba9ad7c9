# K42: the simulation said that the center removed the last copy of an empty model

**Status:** fixed. The check was wrong, and the system was not.

**Found by** seed 5016 of `TestRandomFaultsWhileAModelIsMadeAgain`, which was one of 100 fresh seeds. It failed 29 of 30 runs, and 15 of 16 on 1672ed94.

**How it showed.** The region is down for a whole window. That window's empty model is delivered behind one that cannot be read, so the center refuses the delivery. The custodian then reported that the center removed the last copy of the empty model. No other check failed, so the counts were exact.

**Cause.** The center discards what it has staged for a delivery that it refuses. The region still had the model, and delivered it a second later. But an empty model, here of 97 bytes, is kept in its spool's entry in etcd, and the custodian looked only at files.

**Fix.** The custodian takes such an entry for a copy. It does so only for a model that the center has never named, while the entry is still in the etcd that the edges use, and if the entry has the same bytes.

**Tests.** `TestTheCenterRemovesNoLastCopyAfterADeliveryThatItRefused` in `test/sim` has the same seed and steps, and must now pass.
