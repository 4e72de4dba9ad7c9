# W14: a real trace lacks spans from before its `complete_through`

**Status:** open.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it shows.** That happens if the edge with its first spans has died, or if an edge was away when it became an exemplar.

**Likely cause.** Absences before the first known span are ignored, and an edge is told only once to follow a trace.

**Tests.** `record/complete_without_its_start` and `record/exemplar_edge_away` in `test/cases`.
