# W1054: a graph from the rings falls to zero at its end if spans take over 15 s but come well within `grace`

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** With a delay of 30 s and a `grace` of 60 s, steady traffic is drawn as 10, 10, 2, 0, 0, with no status. With a `grace` of 40 s the answer was marked. This is left over from W371.
`filling` knows only the lateness that passes a seal, and `readRings` leaves out a fixed 15 s.

**Tests.** `queries/ring_graph_falls_within_grace` is expected to fail.
It first reached the rings by asking for root spans. The sums now answer that, so it asks by a condition that every span meets and that only the rings can judge.
