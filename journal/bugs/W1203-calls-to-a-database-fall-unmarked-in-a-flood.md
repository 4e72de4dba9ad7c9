# W1203: in a flood, calls to a database or topic fall with no warning if the query names only the callee

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** marks.md: `counted-only` touches calls; CHANGELOG, "Trees, calls, values and searches say what share was kept".

**How it showed.** While a region only counts, `increase(traces_service_graph_request_total{server="orders"}[..])` gives 0 or 22 of 50 calls (182 of 2,000 in another run), with no warning at all. The same query with `client="shop"` too has the warning. It is so for a database and a topic, and for an outside host at times (it may get only the vaguer "gave up their keys"). A dashboard or rule on "calls to this database" thus shows a fall of 90% or more as fact. `sent_total` is right.

**Runs.** 2 of 2 by script, and once by hand. Without the flood all six queries give 50.

**Cause.** `Engine.series` (internal/center/query/sums.go) calls `lackingTraces(..., q.Service, ...)`. With only `server=` the service is the peer's name (`AsPeer`), which has no rows in the table `GaveUp`. The spans that were counted are the callers'. `lostKeys` goes by the same name.

**Tests.** `floods/calls_to_a_database_fall_unmarked_in_a_flood` is expected to fail.
