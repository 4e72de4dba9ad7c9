# W100: after a short cut, a rule skipped windows of a healthy region

**Status:** fixed. No release had it.

**Found by** an independent test that recorded what clients got while links were cut, run by a model.

**How it showed.** One region's consumers lagged by over 180 s, and its link was cut for two deliveries. 2 of 32 rules then saw none of another region's 32 failed calls.

**Cause.** The end of a region's joined windows goes back whenever a new window finds parents in an earlier one. The fix of W12 took its least value around the last run.
That value was overdue, so the center concluded that the run had not waited for joins, though it had.

**Fix.** How far rules read a region's calls never goes back now. One function, `View.Seen`, gives that for this run and for the last, so they cannot disagree.

**Cost.** A rule can read a window while some of its calls' parents are still being fetched. It gets those calls in its next run.

**Tests.** `TestARuleSkipsNoWindowOfAHealthyRegionAfterAShortCut` in `internal/center`, which failed before.
