# Y1246: a bucket that was once full stays full, though all that it holds has expired

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** No backup from then on, and nothing leaves the disks, so in the end every region stalls. It takes a quota, or a full S3 server, and one burst. Shorter ages, the natural remedy, do nothing. The operator must add room, or delete objects by hand.

**Promise.** `history.md`: with a bucket "ages expire history"; `bucket.md`: values stay in objects only "until they expire", and a full bucket is a fault that passes.

**How it showed.** With a quota of 4 MB and ages of 30 s, history takes 0.1 MB after the burst has expired. The bucket still holds 4.7 MB, and its last snapshot is 104 s old and ageing.

**Runs.** `full_bucket_never_empties`: 2 of 2. The control passes.

**Cause.** `round` (`center/ledger/upload.go`) deletes garbage only after it has uploaded every new file and the snapshot. Even the objects of failed rounds, which no snapshot names, stay.

**Tests.** `bucket/full_bucket_never_empties` is expected to fail.
