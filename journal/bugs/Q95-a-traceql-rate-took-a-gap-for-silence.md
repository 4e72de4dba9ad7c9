# Q95: one TraceQL rate for a range took missing windows for silence

**Status:** fixed.

**Found by** reading the code.

**How it showed.** A service had 0.4 spans a second, and its region had lost one window of six. `metrics/query` gave a rate of 0.33, with the warning label. The longer a region was cut off, the further the rate fell.

**Cause.** The count of the windows that were there was divided by the length of the whole range.

**Fix.** Each region's count is divided by the time outside that region's gaps and outages, and the rates are added. Spans that came late or early for a lost window are left out with its time, as in the other rates.

**Considered.** One divisor for all regions cannot be right when only one of them has a gap.

**Tests.** `TestOneRateForARangeLeavesOutTheTimeOfMissingWindows` and `TestAnOutageIsNotDrawnAsAFall` in `internal/center/grafana/tempo`.
