# Q93: a return to the usual latency was listed as a change

**Status:** fixed.

**Found by** a browser test of the pages, run by a model.

**How it showed.** A service was quicker while its callee was dead. When that came back, the overview listed "p50 2.87 ms → 3.02 ms".

**Cause.** The windows before the dip stood out as a run of their own, which left the dip as the usual level.

**Fix.** Latency follows the rule that traffic had: a run is no change unless it also differs from the usual windows together with those before them.

**Tests.** `TestLatencyThatReturnsToWhatItWasIsNoChange` in `internal/center/analysis` failed before.
