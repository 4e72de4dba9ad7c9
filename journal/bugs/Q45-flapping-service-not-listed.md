# Q45: a service that fails in every second window is not listed

**Status:** fixed.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** None of 480 requests failed, and then 240 of 800. The change left the list once it had lasted longer than the twelve usual windows before it.

**Cause.** A few usual windows may be alike by chance, so a longer run's own jitter is taken for the series' noise. Flapping is all jitter.

**Fix.** That guard is dropped if so many of the run's windows stand out that the usual ones would have had such a window too, but for one chance in 500. That takes at least nine usual windows.

**Cost.** An independent test of the fix, run by a model, had 120 services that fail in random bursts. A range listed 10 to 15 of them, and 8 to 13 before.

**Tests.** `TestTroubleInEverySecondWindowIsAChangeWhileItLasts` in `internal/center/webui`, and `readers/flapping_service_not_listed` in `test/cases`. Both failed before. The tests of false alarms are unchanged.
