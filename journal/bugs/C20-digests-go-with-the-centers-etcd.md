# C20: the center's copies of request digests go with its etcd data

**Status:** fixed. It was what the fix of [C8](C8-resend-past-horizon.md) left.

**Found by** two models, one of them on real processes.

**How it shows.** If the center loses its etcd data, and a region is rebuilt or has had to forget its own digests, a request that is sent again can count twice. Its window is marked.

**Cause.** The files had no label, so the store deleted them once their names were gone.

**Fix.** Each file has its record for a label. The center names such files again when a region asks for its list, and in the background. A [bucket](../bucket.md) has the files and their records too.

**Tests.** `TestTheSameRequestCountsOnceAfterTheCenterAndItsRegionAreBothRebuilt` in `test/sim`.
