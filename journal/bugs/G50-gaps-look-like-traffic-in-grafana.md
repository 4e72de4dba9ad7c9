# G50: in Grafana's graphs of TraceQL and profiles, a gap looked like traffic

**Status:** fixed. No release had it.

**Found by** a model's reading of Grafana's data sources, and of [G8](G8-unknown-shown-as-known.md), against b28d206d.

**How it showed.** With one region cut off, both graphs stopped early or were empty, with no reason given. A line was drawn across a lost window. An outage of one of two regions halved the sum, and was drawn as zero for that region once it was back and its senders were not. The last step of a profile's graph was half full, so CPU seemed to fall from 457 cores to 77.

**Cause.** The reasons were in a status, a message and a header, and Grafana reads none of those for a graph. It breaks a line at a missing point only if it knows the step. It divides a profile's point by the whole step.

**Fix.** [The design](../grafana-apis.md#what-grafana-really-shows) has the choices. The reasons are the label of one more series, and an empty graph with a gap is an error. TraceQL gives its step, and profiles a NaN. An outage counts as a gap, and an unfinished step of a total is left out.

**Tests.** `gaps_test.go` in `internal/center/grafana/tempo`, and `graph_test.go` in `internal/center/grafana/pyroscope`. Each test there failed before. Grafana itself was not run.
