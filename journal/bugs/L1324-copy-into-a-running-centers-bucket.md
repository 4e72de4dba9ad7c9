# L1324: a center deletes the files that are copied into its bucket while it runs

**Status:** open. It is what the fix of [L1242](L1242-files-without-a-snapshot-deleted.md) left.

**Found by** a model-run tester of that fix.

**How it showed.** A new site's center was started in an empty bucket, and the old bucket was then copied there. The center restarted before the snapshot had come, and 0 of 58 copied objects were left. `status` then said that it kept that history.

**Cause.** A center lists its bucket at each start and every hour, and takes any file that no snapshot names for what a failed round left behind. Only a center with no record of the bucket doubts that.

**What a fix needs.** An object does not say which term uploaded it. Its name could, or a center could note each upload before it begins, and delete only those.

**Tests.** `bucket/copy_into_running_center_deleted` is expected to fail.
