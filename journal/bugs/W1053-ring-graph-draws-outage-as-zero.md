# W1053: a graph from the rings draws a region's outage as zero traffic until its window is delivered

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** The edges cannot reach each other for 25 s. The graph has five zeros and no status. After a cut of 45 s it was so for 20 to 30 s, and by the code it can be over a minute. That breaks promise 2.
`noteWindows` in `tempo/rings.go` has only the marks of delivered windows, and `states` takes the time after them as whole.

**Tests.** `queries/ring_graph_draws_outage_as_zero` is expected to fail.
It first reached the rings by asking for root spans. The sums now answer that, so it asks by a condition that every span meets and that only the rings can judge.
