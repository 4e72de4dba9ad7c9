# W1202: trees that a flood in another window has cut have no mark

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** CHANGELOG: "Trees, calls, values and searches say what share was kept, with the mark `counted-only`, or `other-end-counted`"; marks.md. It is a remainder of W501.

**How it showed.** Producers in r2 are kept whole. Their consumers run 25 s or more later (any lagging queue) in r1, which by then only counts. Jaeger's search and the export of the producers' window give 60 of 60 traces without their consumer, with no warning, no `tracefold.coarsened` and no `tracefold.fragment`. The other way round (producers counted, consumers after the flood, in the same region or another), the export of the consumers has fragments (8 of 20) and no warning either; that was seen once by hand. `edges` is marked in the consumers' window.

**Runs.** 2 of 2. The control (no flood) has 60 whole traces.

**Cause.** `markCountedTrees` (internal/center/query/counted.go) looks only inside the query's own range: `lackingOtherEnds` aligns `other` to `s.From`, `s.To`, and then needs the windows to overlap. A join reaches 15 minutes (`stitch.Reach`), as `addLoose` knows. It also skips the region itself, and `markCountedOnly` looks only at the named service, so a cut to another service of the same region is never marked.

**Tests.** `floods/trees_cut_by_a_flood_in_another_window` is expected to fail.
