# Q61: requests that had taken no time could not be seen to get slow

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** With a clock of milliseconds, a service's requests took 0 ns, and then 50 ms. No change was listed.

**Cause.** A window's percentile was kept as its bucket, with 0 for "too few spans", which is also the bucket of no duration.

**Fix.** A reading says whether it is known. Its bounds are no longer cut off at 255 buckets, as 0 and 1 ms are further apart than that, and a percentile can leap between them by chance.

**Cost.** A reading takes 56 bytes in place of 36.

**Tests.** `TestRequestsThatTookNoTimeCanGetSlow` in `internal/center/webui` failed before.
