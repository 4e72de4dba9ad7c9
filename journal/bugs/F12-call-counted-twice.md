# F12: one call counts twice in the graph

**Status:** open.

**Found by** a model, in the review that made the list of known bugs.

**How it shows.** Ten calls show as 20: for a producer over a client span, a client span over another, and a client span over its database's server span.

**Cause.** Not traced. Each span that names a peer seems to make an edge by itself.

**Tests.** Expected to fail: `TestOneCallIsOneEdge` in `internal/center`.
