# G8: Monitor draws an outage as zero, and profiles hide their flag

**Status:** partly fixed.

**Found by** an independent test of the center's answers, run by a model, and another of its storage.

**How it shows.** An outage of 20 s was 12 points of 0. Six of 40 profiles lacked a function with 1% of the time, in silence. A third part is fixed: an applied window showed as empty if its length did not divide 10 minutes (`TestAHorizonIsAWindowsBoundary`).

**Cause.** Monitor looks at gaps and not at marks (`center/jaeger/monitor.go`). A profile's warnings have only its coverage (`center/api/stream.go`).

**Tests.** Expected to fail: the scripts `answers/monitor_outage_zero` and `answers/profile_no_flag` in `test/cases`.
