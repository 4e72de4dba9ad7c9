# L30: of two models that share some spans, only one counts in each window

**Status:** open.

**Found by** the fix of [L11](L11-newer-disks-after-restore.md), which leaves it over.

**How it shows.** A region runs from a snapshot that has the first seconds of a window, and the center counts those. The region's own disks then come back, with a spooled model of the whole window. That model is stored and not counted, and its windows are marked.
Likewise, a segment that is read again without its fingerprints adds no late or early spans to a window for which the forgotten models have some.

**Cause.** A model has no ids, so the center cannot take out the spans that both have. The second model's segments may be gone by then.

**What to try.** Where one model has all of the other's frames, count the larger in place of the smaller. The ledger would then have to take back a model that it has counted, with its joins and roll-ups. This has not been tried.

**Tests.** `TestASpooledModelCountsThoughASnapshotReplayedPartOfIt` in `test/sim`.
