# L1440: a center that is restored from before its last term has no backup that a rebuild takes

**Status:** open. It came with the fix of [L1243](L1243-other-bucket-erases-history.md). That fix stays, since L1243 erased history within seconds and with no warning, and this takes an error in `status` that is left alone.

**Found by** a model-run tester of that fix.

**Promise.** docs/reference/bucket.md: "The bucket is then also the center's backup", "a rebuild takes the newest snapshot", and only "windows that were confirmed after that snapshot show as lost".
The manual, `status` and L1243's "What it costs" name one cost of the doubt: no file leaves the disks.

**How it showed.** Back up the center, rebuild it once, restore the backup, let it run, lose it, and rebuild it.
- The restored center stores snapshots, `copied_at` is fresh and `late` is false. The rebuild starts from the abandoned history's *older* snapshot: 0 of 940 spans, and every window since the restore is lost. `status` then has no error, only `other_history`. An operator can still get the data by "Have the other history".
- `--twice`: restore the same backup twice, with no rebuild before. The center then stores **no snapshot and no file**, though its error says only that "no file leaves the disks". `late` is true. The rebuild has 0 of 940 spans, and they are gone for good.

Both need the operator to leave the error in `status` alone until the center is lost (or, by reading, only its etcd data).

**Cause.** `recognize` in internal/center/ledger/upload.go. In doubt it takes no term, so its snapshots (term 1) sort before the abandoned one (term 2) for ever, and a rebuild takes the last by name.
If the bucket also has a later snapshot of the center's own term, which a first restore always leaves, it returns the doubt as the round's error.

**Runs.** 2 of 2, and 2 of 2 with `--twice`. The control passed 2 of 2. The build before that fix passed both (1 run each).

**Tests.** `bucket/restore_then_rebuild` is expected to fail, also with `--twice`.
`TestACenterThatIsOlderThanItsBucketGoesOnCopying` used to ask that a center go on by itself after a later term. A second reader found that it no longer does, and this bug is that gap.
