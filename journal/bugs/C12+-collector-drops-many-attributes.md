# C12+: the Collector confirms a request that the edge refuses for good

**Status:** fixed. It is what the fix of [C12](C12-collector-drops-huge-span.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** All 1,020 confirmed spans were lost, with no mark. It took 1,000 spans and 1,000 resources of 1,010 attributes each.

**Cause.** The Collector's batches had 1,024 spans, by a sum that counted 1,024 attributes for each and forgot that each may have a resource with as many.

**Fix.** They have 960, and the test of that file counts resources and scopes too.

**What it left.** [L70](L70-collector-confirms-huge-scopes.md).

**Tests.** `TestTheShippedCollectorsBatchesPassNoLimit` in `internal/edge/intake`. The first to show it was `suspected/collector_drops_many_attributes` in `test/cases`.
