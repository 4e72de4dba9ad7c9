# C3: the shipped Collector dropped other services' spans

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** One value nested 33 deep, or a backlog of large spans, made an edge refuse a merged batch for good. 0 of 2,000 innocent spans counted.

**Cause.** The Collector batched by count, with no bound in bytes, and the edge refused a whole request for one deep value.

**Fix.** Batches were bounded at 12 MB, and are now [not merged at all](C12-collector-drops-huge-span.md). A deep value is opaque. Its deeper part is blanked in the stored request, since it could hide a dropped key or overflow a reader's stack.

**Cost.** Attributes of 128 bytes or more are walked once more. The Collector drops a single span of over 12 MB, by itself.

**Considered, or wrong at first.** Not merging at all would also do, but small requests cost an edge about three times the CPU.

**Tests.** `TestADeepValueCostsNoSpanAndHidesNoDroppedKey` and `TestTheShippedCollectorsBatchesPassNoLimit` in `internal/edge/intake`; the case `clients/collector_drops_batch`, also with `--large`.
