# G8: Monitor draws an outage as zero, and profiles hide their flag

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model, and another of its storage.

**How it showed.** An outage of 20 s was 12 points of 0 in Monitor. Six of 40 profiles lacked a function with 1% of the time, in silence. An applied window showed as empty if its length did not divide 10 minutes.

**Cause.** Monitor looked at gaps and not at marks. A profile's warnings had only its coverage.

**Fix.** Monitor takes a run of windows with no spans at all, from an incomplete one on, for a gap (`ledger/outages.go`): it has no point there, and rates leave that time out. A profile warns of the windows in which its service gave up stacks.

**Considered, or wrong at first.** A gap for every incomplete window would blank a day after a rebuild. Taking only the marked windows left one zero: the region was back, but no sender yet.

**Left as it is.** A window that the outage took in part is drawn with the spans that it has.

**Cost.** A region that is truly idle after an outage has no points until its first span.

**Tests.** `TestMonitorDrawsAnOutageAsAGapAndIdlenessAsZero`, `TestLateProfilesThatMakeAFoldedServiceBusyFlagItsWindow` and `TestAHorizonIsAWindowsBoundary`; the cases `answers/monitor_outage_zero` and `answers/profile_no_flag`.
