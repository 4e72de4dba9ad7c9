# H11: a profile's idle samples go to its busy functions

**Status:** fixed.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it showed.** Pyroscope's Node SDK sends `(idle)` with samples and no time. By samples, a function with 27% showed 92%. The totals, and the view by time, are right.

**Cause.** A series kept one total of samples, and `Merger.Stacks` dealt it by time.

**Fix.** A profile whose stacks' samples differ in length by over 0.1% goes into two series: a tree of its time, and a tree of its samples. That also covers `perf`, whose periods vary.
Such a service's stacks take up to twice the bytes, though its names are stored once. Windows of earlier releases answer as they did.

**Tests.** `TestEachStackKeepsItsOwnSamples` in `internal/model/stacks`.
