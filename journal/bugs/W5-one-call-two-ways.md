# W5: a call that is traced in two ways counts twice

**Status:** fixed.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it showed.** 20 calls showed as 40 for a database with its own spans, for a `receive` span under its producer, and for two libraries side by side.

**Cause.** A query was answered only by a service with the name of its schema. A `receive` under a producer counted from the producer, and its consumer span from the topic. Nothing compared sibling clients.

**Fix.** Any server of another service answers a query. The call to a `receive` has the mark by which an answer takes either it or the topic's row.
A shard takes a `gen_ai` client that names no peer and has no child for a wrapper, if a sibling request fills most of its time and has the same outcome. That last is a guess. Made for any client, it swallowed calls that only ran side by side, as fresh seeds of the older property test showed.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `field/database_own_spans`, `record/receive_under_producer` and `reports/call_traced_beside` in `test/cases`.
