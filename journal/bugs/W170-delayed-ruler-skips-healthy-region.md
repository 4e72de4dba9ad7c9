# W170: a ruler with a delay skipped a healthy region's calls during another's cut

**Status:** fixed.

**Found by** an independent test of the core on real processes, run by a model.

**How it showed.** A ruler that asked three center nodes in turn never saw 19 failed calls within a healthy region. Nor did one that ran every three quarters of a window.

**Cause.** Calls wait for a cut-off region until it is overdue, and then several windows show at once. A ruler with a delay got skipped windows only in three listed cases, and this was none of them.

**Fix.** Every rule gets whatever its last run did not read, and the list is gone. The nodes share their runs. See [rules at the present](../rules-at-the-present.md#knowing-in-place-of-guessing).

**Tests.** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, which failed before, and `gray/balanced_ruler_skips_healthy_region` in `test/cases`.
