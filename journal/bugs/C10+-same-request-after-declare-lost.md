# C10+: the same request counts twice though the region has its digest

**Status:** fixed. It is what the fix of [C10](C10-resend-after-lost-fingerprints.md) left. It was also reported as V32.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** After `declare-lost`, a request of 1,000 spans that was sent again counted as 1,323, in a marked window.

**Cause.** Intake looked only in files of digests that were over eight minutes old. And a quarter of those files had their copies on the same three nodes, which only the run on real processes showed.

**Fix.** While some young fingerprints have no live holder, intake looks in all of them. Each has one copy on a voter.
A request that comes after a window's end now has its digest in the next window's file. It used to be in the first's, which could vouch for spans that were not yet committed, and then lost.

**Cost.** In a large region, the voters hold more than their share of the digests.

**What is left.** A resend that was taken just before the fingerprints went was [L51](L51-resend-just-before-fingerprints-go.md). The file of digests can still go if a voter is among the lost nodes, which is part of [C8](C8-resend-past-horizon.md).

**Tests.** `TestTheSameRequestCountsOnceThoughItsYoungFingerprintsAreDeclaredLost` in `test/sim`, and `restore/same_request_after_declare_lost` in `test/cases`.
