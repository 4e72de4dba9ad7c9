# Q14: By value stops at 500 values with no notice

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** Its rows had 2,000 of 2,400 requests.

**Cause.** The answer had no mark of the cut.

**Fix.** It has the number of values that are left out, and the page shows that.

**Tests.** `TestByValueOffersEveryKeyAndSaysWhatItLeavesOut` in `internal/center/webui`. The first to show it was `pages/by_value_stops_at_500` in `test/cases`.
