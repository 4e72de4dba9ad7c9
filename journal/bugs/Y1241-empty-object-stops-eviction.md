# Y1241: one object of no bytes stopped all eviction

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket and of backups.

**How it showed.** The bucket's server had cut one object to nothing. Each round failed with `InvalidRange`, the center's disks filled, and data grew old.

**Cause.** Every read names a range, and S3 answers 416 for one that begins past an object's end. That passed for a fault of the bucket and not of the object, so the object was not uploaded again, and the round gave up its other read-backs.

**Fix.** Every object has at least one page, and no reader begins past the last. So 416 now means that the object is corrupt.

**Tests.** `TestAnObjectThatWasCutToNothingIsCorrupt` in `internal/center/bucket`. The script is `bucket/empty_object_stops_eviction`.
