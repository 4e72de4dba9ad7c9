# L5: a crash between a model and its receipt loses late spans

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** With one disk or etcd's data lost, 1,906 of 37,632 acknowledged spans were never counted.

**Cause.** A commit stored its model, and then the receipt that lists its fingerprints. After a crash between the two, the region shipped the model but did not take over its fingerprints.
Its next model therefore replayed data, and the center kept that model out of earlier windows, with its late spans.

**Fix.** The model's label has the receipt, so one write stores both, and one routine takes over both ([design](../one-commit.md)). The model is now stored only after its check, since a stored model can count without its transaction.

**Cost.** A spooled model's label grows by the receipt, in base64. Storing the model no longer overlaps its check, which adds the shorter of the two to the data's age. That was not measured.

**Tests.** `TestACrashAfterAnyWriteOfACommitLosesNothing` in `test/sim`, and `region/disk_lost_during_commit` and `slow/etcd_lost_in_a_commit` in `test/cases`.
