# F7: requests counted twice when the inner server span was late

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 requests whose two server spans came 12 s apart showed as 200.

**Cause.** Nesting was judged within a piece, and joins changed only the graph. See [F2](F2-timeout-withdrawn.md).

**Fix.** A join moves the span to the nested rows of all four tables of spans, and every query of sums reads the joins.

**Cost.** Queries of spans read up to twice as many files where there is no roll-up. The span counts as served until the join, a second or two after both models. Stored windows keep their old answer.

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.

**See also** F17: counts under a flat service depend on the cut.
