# D1: a profile of 170 bytes ended every edge

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A push over gRPC with `drop_frames`, and a sample of value 0 that names a missing location, ended the process. The sender then tried the next edge.

**Cause.** The profile went to the pprof library unvalidated, and nothing recovered from a panic in a gRPC call.

**Fix.** The profile is validated. `Server.take`, which every request passes, turns a panic into a refusal and logs it. The encoder starts a new dictionary after one, as its own may be half changed.

**Cost.** None measured.

**Considered, or wrong at first.** A final status would stop a sender from repeating a fatal request. But a Collector would then drop other services' spans for our fault, so the refusal is retryable.

**Tests.** `TestAProfileWithAMissingLocationAndDropFramesIsMalformed` and `TestAPanicEndsOnlyItsRequest` in `internal/edge/intake`; the case `clients/pprof_kills_edge`.
