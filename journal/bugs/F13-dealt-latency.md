# F13: some edges' latency is dealt

**Status:** open.

**Found by** a model's reading of this journal ([open-calls](../open-calls.md), [joined-edges](../joined-edges.md)).

**How it shows.** Every call to a quick callee takes 30 ms, and its edge has a p99 of 900 ms, which belongs to a slow one.

**Cause.** Durations are kept by row, and are shared among the row's callees in proportion (`center/sums/graph.go`).

**Tests.** Expected to fail: `TestEachCalleeOfOneOperationKeepsItsOwnLatency` in `internal/center`. No test shows joined calls; one attempt, with two callers in another region, gave the right figures.
