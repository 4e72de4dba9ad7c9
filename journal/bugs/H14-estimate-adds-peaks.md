# H14: after a cut, a rule on an estimate added up the peaks of each sampling rate

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** Steady traffic of 160 requests a window, whose sampler changed its rate during a cut, read as 640. It came with the fix of H3.

**Cause.** Each weight became a track of its own, and each track took its own busiest range.

**Fix.** A series takes one range, for all its tracks, by their weighted count.

**Cost.** None.

**Tests.** `TestAnEstimateStaysSteadyAfterACutInWhichTheSamplingChanged` in `internal/center`, which failed before.
