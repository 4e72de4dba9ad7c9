# Q31: unanswered calls had percentiles of zero

**Status:** fixed.

**Found by** an independent test, run by a model, as a lead.

**How it showed.** While every call to a service timed out, the table of callees gave them a p50 and a p99 of 0. With some answered, nothing said that the percentiles left out the rest.

**Cause.** A call has its callee's duration, and these had no span of the callee.

**Fix.** If none of a row's calls was answered, it has the callers' durations, or a dash if those cannot be told from other calls'. Otherwise a badge gives the share that is left out, from 1% on.

**Cost.** A table with such a row takes one more read.

**Tests.** `TestCallsThatNoSpanAnsweredHaveTheirCallersDurations` in `internal/center/webui`, which failed before. `TestPagesSayWhatTheirFiguresLeaveOut` in `test` uses a browser.
