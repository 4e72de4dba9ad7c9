# L5: a crash between a model and its receipt loses late spans

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** With one disk or etcd's data lost, 1,906 of 37,632 acknowledged spans were never counted.

**Likely cause.** The model is adopted without its fingerprints, so its spans are read again, and the center hides the next model's late spans.

**Tests.** `region/disk_lost_during_commit` and `slow/etcd_lost_in_a_commit` in `test/cases`.
