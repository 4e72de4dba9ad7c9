# H11: a profile's idle samples go to its busy functions

**Status:** open.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it shows.** Pyroscope's Node SDK sends `(idle)` with samples and no time. By samples, a function with 27% showed 92%. The totals, and the view by time, are right.

**Cause.** A series keeps one total of samples, and `Merger.Stacks` deals it by time.

**Tests.** Expected to fail: the script `clients/idle_samples_dealt` in `test/cases`.
