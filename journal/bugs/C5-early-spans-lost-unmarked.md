# C5: windows that lacked early spans showed as complete

**Status:** fixed.

**Found by** an independent test of faults, run by a model.

**How it showed.** Four edges lost their disks while a sender's clock was two minutes ahead. A window had 2,457 of 2,600 spans, and no mark.

**Cause.** The notes for a loss allowed for late spans, and ended at the seal.

**Fix.** All five kinds of loss go through one function, which marks from a day before to 10 minutes after.

**Cost.** The 10 minutes after a loss are marked. Nothing that survives says whether the lost data had early spans.

**Tests.** `TestALossMarksTheWindowsOfEarlySpans` in `internal/edge/leader`; the case `faults/lost_early_spans`.
