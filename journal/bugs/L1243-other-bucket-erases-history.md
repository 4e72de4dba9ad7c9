# L1243: some seconds with another bucket of the same installation book all evicted history as lost, and the right bucket is then refused

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** All that had left the disks is lost for good, though the right bucket has every object. It takes a center node that starts once with an old configuration, whose path has a trial's or a rehearsal's history. A rehearsed rebuild, from a copy of the bucket, always has a later term than the real one.

**Promise.** `bucket.md`: "The bucket is empty, or is another one: the same, so all is well once the right bucket is back."

**How it showed.** Within 20 s, 13 windows are lost and 30,804 of 106,322 spans count. With the right path back that stays so, and `status` says "the bucket lacks this center's history". With an empty path in place of the trial's, nothing is lost.

**Runs.** `other_bucket_erases_history`: 2 of 2. The control passes.

**Cause.** `newestSnapshot` (`center/ledger/snapshot.go`) takes any bucket for the right one if its newest snapshot of this installation *sorts* at or after `Since`: a higher term, or the same term and a higher number. It does not ask whether that history descends from the center's. `readBucket` then turns each missing object into `ErrLost`, and the uploader repairs them all away. `beginTerm` also moves `Since` into the wrong bucket, so the right one is refused.

**Tests.** `bucket/other_bucket_erases_history` is expected to fail.
