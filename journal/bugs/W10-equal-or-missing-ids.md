# W10: equal ids double calls, and spans without a trace id join strangers

**Status:** fixed.

**Found by** an independent test of limits and budgets, run by a model.

**How it showed.** The service graph has calls that never happened, with no mark.

**Cause.** Only one of the spans with an id had an anchor. A missing trace id was hashed like any other.

**Fix.** Each client has its own anchor, and the center takes the one whose stamp is nearest. Spans without a trace id have no anchors, claims or twins.

**What is left.** Equal ids that are also cut by seals are part of [W31](W31-layers-in-different-pieces.md).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `limits/equal_ids_double_calls` and `senders/spans_without_trace_id_joined` in `test/cases`.
