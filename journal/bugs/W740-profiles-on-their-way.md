# W740: profiles that were still on their way read as "no data" in Pyroscope's API

**Status:** fixed. No release had it.

**Found by** [the independent check](../independent-check.md), which a model ran.

**How it showed.** A flame graph of a minute whose window was pending, but not overdue, was an empty answer with no warning. One mix of faults had 160 such answers, up to 186 s after the window's end.

**Cause.** The API shortens a range to what every punctual region has delivered, and forgot that it had done so. TraceQL's metrics shorten it in the same way, and say so.

**Fix.** Flame graphs, diffs, pprofs and series all have a warning header if their range was shortened, and are an error if nothing of it is left. The name of a flame graph's root does not change, since nearly every range ends at the present.

The first fix missed a region that had yet to deliver any window, and the check's next mix found that.

**Tests.** `TestWindowsThatAreOnTheirWayDoNotReadAsNoProfiles` and `TestARegionBeforeItsFirstWindowDoesNotReadAsNoProfiles` in `center/grafana/pyroscope`.
