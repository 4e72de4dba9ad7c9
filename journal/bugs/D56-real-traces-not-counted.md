# D56: real traces in an answer counted against no memory limit

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is the half of [D13](D13-queries-pass-memory.md) that was left.

**How it showed.** Eight Jaeger searches at once, for 70 real traces of 100 spans with a statement of 10 kB, took a center of 1 GiB to 1,525 MiB.

**Cause.** Only regenerated traces were counted. A search of real ones stopped at 64 MiB on any center, and gave back its turn before they were written.

**Fix.** Both kinds are weighed alike (`query/shown.go`), and count from when they are found until they are written: in Jaeger's APIs, the UI and `real/traces/ID`.
In a search for both they share one answer's room, and take turns. Lists keep no spans. The same eight searches peaked at 893 MiB: two were answered, and six got 503.

**Cost.** A search may return fewer real traces, with a warning. A real trace that alone passes a query's memory is a 422, except with `format=protobuf`.
One trace is still decoded before it is weighed. [D58](D58-look-ups-uncounted.md) bounds how many are.

**Tests.** `TestRealTracesCountAsMemory` in `internal/center/jaeger`, and `TestASearchCountsTheRealTracesThatItHolds` in `internal/span/exact`.
