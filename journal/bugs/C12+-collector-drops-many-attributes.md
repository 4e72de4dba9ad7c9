# C12+: the Collector confirms a request that the edge refuses for good

**Status:** open. It is what the fix of [C12](C12-collector-drops-huge-span.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** All 1,020 confirmed spans were lost, with no mark. It took 1,000 spans and 1,000 resources of 1,010 attributes each.

**Likely cause.** The edge refuses a request with over 2,000,000 attributes, and the Collector has no such limit.

**Tests.** `suspected/collector_drops_many_attributes` in `test/cases`.
