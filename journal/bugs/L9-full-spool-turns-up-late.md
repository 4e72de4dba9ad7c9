# L9: a full spool that turns up after a recovery is never shipped

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** The models stay whole on the disk, and their spans never count.

**Cause.** The leader looked for nameless models only at the region's first cut and beside a recovered segment. A region that has pushed back for a while has no segments.

**Fix.** The leader asks all nodes for nameless files every 10 s, and takes over those of any commit that is not of the region's own history ([design](../one-commit.md)).
The spool also records each model that it found no copy of, so one that turns up after `declare-lost` is shipped, and no longer deleted.

**Cost.** One small request to each node every 10 s.

**Tests.** `TestAFullSpoolThatTurnsUpLateIsShipped` and `TestASpooledModelCountsWhenItsHoldersReturnAfterAll` in `test/sim`, and `region/full_spool_turns_up_late` in `test/cases`.
