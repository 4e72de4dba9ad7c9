# H12: a pprof with a count for each type of time was misread

**Status:** fixed.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it showed.** With `cpu-samples`, `cpu-time`, `wall-samples` and `wall-time`, wall had 10 samples in place of 100. With the counts alone, wall was dropped with a 200.

**Cause.** The parser kept one column of counts for both types.

**Fix.** Each type has its own column, or else the one that names no type.

**Cost.** None measured.

**Tests.** `TestSampleTypes` in `internal/model/stacks`.
