# W10: equal ids double calls, and spans without a trace id join strangers

**Status:** open.

**Found by** an independent test of limits and budgets, run by a model.

**How it shows.** The service graph has calls that never happened, with no mark.

**Likely cause.** A join takes the first of equal keys, and only the span id is tested for being absent.

**Tests.** `limits/equal_ids_double_calls` and `senders/spans_without_trace_id_joined` in `test/cases`.
