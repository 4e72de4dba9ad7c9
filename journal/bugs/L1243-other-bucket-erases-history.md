# L1243: some seconds with another bucket of the same installation booked all evicted history as lost

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How it showed.** A center node started once with an old configuration, whose path had a rehearsal's history. Within 20 s, 13 windows were lost and 30,804 of 106,322 spans counted. With the right path back that stayed so, and `status` said "the bucket lacks this center's history".

**Cause.** Any bucket passed for the right one if its newest snapshot *sorted* at or after `Since`, and a rehearsed rebuild always has a later term than the real center. Each missing object then counted as lost. The center also took a new term there, which moved `Since`, so the right bucket was refused.

**Fix.** A bucket is in doubt while it has a snapshot of a term that is neither the center's nor before it. The center then takes no term, counts nothing as lost, takes no file off its disks and leaves `Since` alone, and `status` says which snapshot to delete if the bucket is the right one.
It still stores snapshots there, under its own term, so a center that ran with a mistyped path has a backup again at once. A center whose etcd went back within its own term goes on by itself, and so does one with an empty ledger or no earlier bucket.

**Considered.** Recording each term's ancestors does not help: a rehearsal's bucket descends from this center's history just as the right one does after a rebuild elsewhere.
Nor is it enough that the center can complete a snapshot in the bucket. A fresh copy lacks nothing, and the files that then left the disks would be only in the copy.
Looking only at the newest snapshot fails if both histories have the same term, since the center's own numbers overtake the other's.

**What it costs.** A center that is restored from before the last rebuild or restore, or that has stored a snapshot under a mistyped path, takes nothing off its disks until an operator chooses a history.

**Tests.** `TestARehearsalsBucketCostsNoData` and `TestACenterGoesOnInABucketOfALaterTermOnceTheOperatorHasChosen` in `internal/center/ledger` failed before. The script is `bucket/other_bucket_erases_history`.
`TestACenterThatIsOlderThanItsBucketGoesOnCopying` made its later history by a rebuild, and so demanded this bug. It now goes back within one term, and the second test above has its old steps.
