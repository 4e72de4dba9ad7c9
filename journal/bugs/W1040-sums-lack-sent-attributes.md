# W1040: TraceQL's sums count no span for an attribute that was sent, if the span's kind gets no such dimension

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** `{ span.messaging.operation.type = "process" } | count_over_time()` is empty for 20 such consumer spans. So it is for `db.system.name` on internal spans, and `peer.service` on a producer with a topic. There is no status and no warning. A search finds all 20, and so does the same count of root spans.
It is also too high: `span.db.namespace = "redis"` counts spans that have only `db.system`, and an added dimension counts both scopes under `span.` and under `resource.`.
It breaks "Counts are exact unless the answer says otherwise" in `traceql.md`. Only the table in `ingest.md` hints at it.
`columnOf` in `tempo/rows.go` gives every dimension's key to the sums, but `facts.defaults` in `span` sets five of them only for some kinds.

**Tests.** `queries/sums_lack_sent_attributes` is expected to fail.
