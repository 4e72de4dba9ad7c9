# D1077: once one region has a key as a dimension, TraceQL's metrics by that key have nothing from the other regions

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** A nuisance. Plain use is enough, since the guide adds `tenant.id` to one of two regions. The answer is empty, with the status `PARTIAL` and a reason. Before the change it was exact.

**Promise.** "The first of three sources that can answer it does so" (`docs/reference/traceql.md`).

**Cause.** `server.metrics` in `grafana/tempo/sources.go` takes the dimensions of all regions, and then never goes on to the models or the rings. It does so even if the query names only a region that lacks the dimension.

**Runs.** `dimension_blinds_other_regions`, 2 of 2 runs.

**Tests.** `upkeep/dimension_blinds_other_regions` is expected to fail.
