# W21: statements regenerate under endpoints that never ran them

**Status:** fixed.

**Found by** an independent test of regenerated values, run by a model.

**How it shows.** It takes a window with few requests, and there is no mark. Release 732badbd was right.

**Cause.** Whether values follow the caller was judged from a sample, and not at all under 64 spans unless all keys together had few combinations. The sample also missed a rare caller. It took spans at a fixed stride, so callers that came in turns could hide in 10,000 spans too.

**Fix.** For each key with few values, the merge counts its pairs with the callers over all spans. It divides the row if one side decides the other, or if more pairs are missing than chance explains. A sample's stride now varies.

**Cost.** See [late children](../late-children.md#costs).

**Tests.** `TestNoPairOfCallerAndStatementIsInvented` in `internal/model/regen`; `values/statement_under_other_caller` in `test/cases`.
