# I22: a service that fell and then stopped kept a rate

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100/s, then 40/s, then nothing for 10 windows, read as "100/s → 40/s". It is what was left of I12.

**Cause.** The new rate was the median of the whole change.

**Fix.** It is the median of its last five windows.

**Cost.** None.

**Tests.** `TestAServiceThatFellAndThenStoppedHasNoRate` in `internal/center/webui`, which failed before.
