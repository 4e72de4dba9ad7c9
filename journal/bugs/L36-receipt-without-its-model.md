# L36: spans go uncounted after a crash in a commit and the loss of two disks

**Status:** fixed.

**Found by** a run of the simulator's tests on a loaded machine, by a model.

**How it showed.** The power fails just after a commit. The region then loses etcd's data and two of three disks. In 7 runs of 300, spans that the third disk held never counted. Their windows were marked.

**Cause.** A file counted as stored with two copies, so the third disk could lack any one file of the commit. The logs showed two cases.

- It had the receipt and not the model. That looks like a model that the center has confirmed, so its fingerprints hid the spans in the segments.
- It had the model and lacked a file of fingerprints. The region then read that window's spans again, and the center had to keep the new model out of earlier windows.

**Fix.** A receipt is stored only on disks that have its model, also by repair. It says [what the commit took of the segments](../progress-in-receipts.md), so a recovery needs no fingerprints to count each span once.
An edge also waits a moment for the third copy of each of a commit's files, so that a healthy disk gets them in order and can tell resends too.

**Cost.** Each of a commit's three rounds of writes waits for the slowest of three disks, for at most 0.1 s and 20 ms a MB longer than for the second. Each commit lists the segments in etcd once.

**What was not done.** Storing the receipt only when the center confirms its model would need free room just when a full spool must drain.

**Tests.** `TestAnEdgeThatMissedAFileOfACommitCountsAllByItself` and `TestSegmentsCountOnceThoughEtcdAndTheFingerprintsAreLost` in `test/sim` failed before.
`TestALabelGoesOnlyToDisksThatHaveItsOtherFile` and `TestStagingInOrderWaitsOnlyAMomentForTheThirdCopy` are in `internal/node/store`.
