# F12: one call counted twice in the graph

**Status:** fixed.

**Found by** a model, in the review that made the list of known bugs.

**How it showed.** Ten calls showed as 20: for a producer over a client span, a client span over another, and a client span over its database's server span.

**Cause.** Every span that named a database or a topic made an edge, whatever was above or below it.

**Fix.** These are open calls like any other. One whose parent has the same target is part of its parent's, and a child in the service of a database's name answers it.

**Cost.** Such calls have decks now: 0.86 MB where there were 0.19, for a minute of the reference load at 100,000 spans a second. Several statements under one span of the same database are one call.

**Considered, or wrong at first.** Counting the innermost span would need a key for every database client, as the outer one must then be withdrawn.

**Tests.** `TestOneCallIsOneEdge` in `internal/center`, whole and cut either way; `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.
