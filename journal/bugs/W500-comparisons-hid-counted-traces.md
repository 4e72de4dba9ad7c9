# W500: comparisons took traces that were only counted for a fall in traffic

**Status:** fixed, before any release had it.

**Found by** an independent test on real processes, with the tier forced for chosen windows and steady traffic.

**How it showed.** With half the traces counted, `compare/spans?by=callee` said that each callee's rate had shifted from 32 to 15.3 a second, and with all counted to 0. `compare/values` claimed the same fall.
`compare/trees` and `causes` had no sign of the loss. The UI had a notice above these tables, but a script got nothing.

**Cause.** These routes judge a range by the marks on its counts of spans, which the tier rightly does not touch. They dropped the marks of the calls and models that they then read.

**Fix.** They list those marks in `counted_only`, for either range. Rows are `short`, and have no shift of rate. Shifts of errors and latency stay, since the traces that are kept are a uniform sample of each window.
A shape or a call is not taken for new or gone because its other region only counted it.

**Rejected.** Treating the windows as incomplete would have left a flooded region out of every comparison, just when operators ask about it.

**Tests.** `TestComparisonsClaimNoChangeForWhatWasOnlyCounted` in `internal/center/analysis`.
