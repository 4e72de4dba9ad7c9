# L1006: a restored region lost spans if the center kept under ten minutes of sums

**Status:** fixed.

**Found by** a model-run tester of the core.

**How it showed.** The center kept 70 s. A region was copied in a grace, committed that window, and was put back. A service whose clock was 35 s fast then had 75 of its 200 spans in one window, which was marked.

**Cause.** [Coverage](../counted-bytes.md) can judge only data that came after every expired model was sealed. The center does not know a region's grace, so it put that time ten minutes after the last expired window.
With a shorter history that was always in the future. So the center guessed by writers, and let the new model take the place of early spans that it did not have.

**Fix.** A region seals its windows in order. So all expired windows were sealed by the time that the oldest kept one was applied, and the center takes that time if it is earlier. No format changed.

**What it assumes.** As for folded records, the center's clock is not behind the region's by over a window. And no expired model is of another history whose grace was longer by over a window.
Otherwise early spans of an expired model could count twice, in marked windows, if a backup still has their segments.

**Tests.** `TestCoverageDecidesThoughTheHistoryIsShort` in `internal/center/ledger` counted one call of two before the fix. `core/short_history_loses_restored_spans` has the steps on real processes.
