# L12: a restore hides early spans that the center had confirmed

**Status:** fixed.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** 1 of 501 spans from a clock that was 70 s ahead counted. The window was marked.

**Cause.** A replaying model took the place of the early spans of every model from before the restart, though it could share data only with the last few.

**Fix.** The center records the first model that a replaying one can share data with: one that its region has forgotten, and whose frames overlap its own. Earlier models keep their early spans.
By the same rule, the replaying model now adds its late spans to windows for which those few models have none.

**Tests.** `TestARestoreHidesNoEarlySpansThatTheRegionRemembers` and `TestALateSpanInAReplayedSegmentCountsWhereItCannotCountTwice` in `test/sim`, and `restore/restore_hides_early_spans` in `test/cases`.
