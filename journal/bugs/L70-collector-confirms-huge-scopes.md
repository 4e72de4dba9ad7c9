# L70: the Collector confirms some requests that pass an edge's other limits

**Status:** open. It is what the fix of [C12+](C12+-collector-drops-many-attributes.md) left.

**Found by** the model that fixed C12+, by reading the limits.

**How it shows.** The edge refuses the request for good, so the Collector drops it. It takes a scope of over 136 kB with 960 spans, or within 20 MiB over 2,000,000 credentials, dropped attributes or attributes of one span. No sender is known to make these. The first was shown on the parser alone.

**Cause.** The Collector can bound a batch by its spans or by its bytes, and knows none of the edge's other limits. A fix would have the edge split such a request itself.

**Tests.** `TestWhatTheShippedCollectorConfirmsPassesNoLimit` in `internal/span/record`.
