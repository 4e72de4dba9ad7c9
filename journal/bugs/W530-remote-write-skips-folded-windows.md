# W530: remote write left out a backlog that had been folded

**Status:** fixed. No release had it.

**Found by** reading, in an independent test of alerting that a model ran, and then reproduced.

**How it showed.** A receiver was down for longer than the center keeps the records of windows. That is about two days, or a few hours if disks are short. The center still had those counts, but sent the windows as expired, and the counters never got their spans.

**Cause.** The sender read only each model's own sums. It was written when those lasted as long as the history.

**Fix.** For folded windows it reads the blocks, less the late spans that later models will bring. What the deleted models had for windows that were already sent can no longer be told apart, so those samples are marked incomplete.

**Tests.** `TestABacklogThatWasFoldedIsSentOnce` in `internal/center/notify/remotewrite`.
