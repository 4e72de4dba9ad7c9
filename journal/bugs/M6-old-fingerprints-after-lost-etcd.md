# M6: a resend counted twice after a loss of etcd's data, though its fingerprints were on the disks

**Status:** fixed.

**Found by** a model's comparison of the documents, which disagreed on it.

**How it showed.** After a region lost its etcd data, a span that was sent again more than 16 minutes after its first copy counted twice. Its window was marked.

**Cause.** The leader took over only the fingerprints within the duplicate horizon, since all that it took over began their horizon anew and could not give way to new data. Files of digests had no label, and were deleted.

**Fix.** It takes over all fingerprints, and files the older ones as old. Each file of digests has a label, and is taken over too.

**A failed attempt.** At first that label was the whole record, in JSON. It took 377 bytes beside 89 of digests, and `TestOldFingerprintsGiveWayToNewData`, with disks of 1 MiB, refused data after 1,240 s.

**Cost.** The first receipt after a takeover names every receipt that was taken over.

**Tests.** `TestOldFingerprintsOutliveTheRegionsEtcd` and `TestAnOldResendCountsOnceAfterALossOfEtcdsData` in `test/sim`.
