# Q27: a slowdown that is marked ≥ can be too high

**Status:** fixed.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it shows.** A tenant took 300 ms in 6 of 26 windows and 1 ms in the rest, and the others always took 10 ms. Its slowdown reads ≥ 2.2×. The ratio of the geometric means, which that figure stands for, is 0.37.

**Cause.** The fix of Q9 counted a value's spans as no slower in the models that did not find it slow. They may have been quicker, and no model records that.

**Fix.** The page gives what is known: the slowdown in the models that found the value slow, with their share of its spans, as in "10.0× in 23% of its spans".

**Tests.** `TestAValueThatIsSlowAtTimesHasTheSlowdownOfThoseTimes` in `internal/center/webui` replaces the test of the bound. `TestPagesSayWhatTheirFiguresLeaveOut` in `test` uses a browser.
