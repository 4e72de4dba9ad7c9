# W1228: the live graph draws unknown requests as zero, with `tracefold_live_complete` at 1

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/live.md, "Unknown is not zero": while ticks are missing or an edge does not report, "the answer has a warning, and `tracefold_live_complete` is 0". Only a graph's "last points" may be low for a service whose spans are slow to come.

**How it showed.** A service's spans come 30 s late, as behind a tail sampler, and the link is cut for 70 s. After the heal, the 20 s or more before the cut read `20 20 20 0 0 0 0` for good. There is no warning, the gauge is 1, and the exact series has 20 throughout. An edge's death or stop likewise leaves earlier ticks short (90 of 125 acknowledged) and complete.

**Runs.** `live_graph_draws_unknown_as_zero`: 2 of 2, and three ticks in a run of random faults. `--control` (no cut): 20 throughout.

**Cause, by reading.** `liveCover.complete` and the range of `Marks` (center/prom/live.go) assume that a tick's requests are in its own report and the next. They may be in any later one. The UI's `livePages.steps` assumes the same.

**Tests.** `alerts/live_graph_draws_unknown_as_zero` is expected to fail.
