# I7: late spans read as zero after an outage

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** A steady 40/s that came 25 s late showed as a solid line at 0, and as "40/s → 0/s".

**Cause.** `Lateness` wants each of the last models to be late, and the outage's are empty (`center/query/lateness.go`).

**Fix.** A service that is nearly or wholly absent from a lost or incomplete window's model is judged by the models before it. Late spans that an outage loses still mark only the outage's own windows.

**Tests.** `TestLateSpansAreStillFillingAfterAnOutage`. In a browser: `TestAChartOfLateSpansIsStillFillingAfterAnOutage`.
