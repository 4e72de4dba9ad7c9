# Q27: a slowdown that is marked ≥ can be too high

**Status:** open.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it shows.** A tenant took 300 ms in 6 of 26 windows and 1 ms in the rest, and the others always took 10 ms. Its slowdown reads ≥ 2.2×. The ratio of the geometric means, which that figure stands for, is 0.37.

**Cause.** The fix of Q9 counts a value's spans as no slower in the models that did not find it slow. They may have been quicker.

**What a fix needs.** It needs the durations of values that a model did not find slow, or a page that gives the slowdown of the slow windows with their share. Neither has been tried.

**Tests.** `TestTheLeastSlowdownIsABound` in `internal/center/webui`.
