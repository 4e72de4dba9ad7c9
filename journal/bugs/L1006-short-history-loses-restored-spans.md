# L1006: a restored region loses spans if the center keeps under ten minutes of sums

**Status:** open. A fix was made, and undone.

**Found by** a model-run tester of the core.

**How it showed.** The center kept 70 s. A region was copied in a grace, committed that window, and was put back. A service whose clock was 35 s fast then had 75 of its 200 spans in one window, which was marked.

**Cause.** [Coverage](../counted-bytes.md) can judge only data that came after every expired model was sealed. The center does not know a region's grace, so it put that time ten minutes after the last expired window.
With a shorter history that was always in the future. So the center guessed by writers, and let the new model take the place of early spans that it did not have.

**The fix that was undone** is [a patch](../short-history.patch). A region seals its windows in order. So all expired windows were sealed by the time that the oldest kept one was applied, and the center took that time if it is earlier. No format changed.

**What it assumed.** As for folded records, the center's clock is not behind the region's by over a window. And no expired model is of another history whose grace was longer by over a window.
Otherwise early spans of an expired model could count twice, in marked windows, if a backup still has their segments.

**Why it was undone.** It mended the first script, but a model-run tester of it found two things. After a cut of about a minute, a whole backlog has the time of the heal, so the same spans were lost again, in 3 runs of 3. That was reported as L1340.
Worse, the bound could then jump in the middle of a recovery, which lost spans that were acknowledged after the restore: [L1341](L1341-refused-by-coverage-then-guessed.md).

**What to try next.** Fix L1341 first. Then take the bound from the region's side, as the time at which it sealed the window, which does not move with the link.

**Tests.** `TestCoverageDecidesThoughTheHistoryIsShort` in `internal/center/ledger`, `core/short_history_loses_restored_spans` and `core/short_history_after_a_cut_loses_restored_spans` are expected to fail.
