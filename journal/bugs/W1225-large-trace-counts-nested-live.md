# W1225: in a trace of over 1,024 spans, the live counts take nested consumer spans for requests

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/live.md: "Without resends or faults the two are equal, but for these cases". This is none of them: it is one batch, on an idle edge.

**How it showed.** A consumer processes a batch of 1,100 messages, with a consumer span for each under the batch's. The live counts have 1,101 requests, the exact ones 1, and there is no warning. With 1,000 messages both have 1. Minor.

**Runs.** `large_trace_counts_nested_live`: 2 of 2, and once with 1,500. `--control` passes.

**Cause, by reading.** `mostJudged` (span/record, beside `FindRequests`): a larger trace is not put to the model's rules, and all its spans in doubt count as requests. The manual does not have that limit.

**Tests.** `alerts/large_trace_counts_nested_live` is expected to fail.
