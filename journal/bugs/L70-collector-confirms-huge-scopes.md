# L70: the Collector confirms some requests that pass an edge's other limits

**Status:** open. It is what the fix of [C12+](C12+-collector-drops-many-attributes.md) left.

**Found by** the model that fixed C12+, by reading the limits.

**How it shows.** The edge refuses the request for good, so the Collector drops it. It takes a scope of over 136 kB with 960 spans, or within 20 MiB over 2,000,000 credentials, dropped attributes or attributes of one span. No sender is known to make these. The first was shown on the parser alone.

**Cause.** The Collector can bound a batch by its spans or by its bytes, and knows none of the edge's other limits.

**What was tried.** Without the limit on scopes, 960 spans under a scope of 17 MB of strings took 0.4 to 0.9 s to parse and encode. But with an array of 1 MB they took 4.8 s, since the encoder reads it again for each span, under its lock.
By arithmetic 20 MiB would stop an edge for 90 s, and the Collector would time out and send it again without end. Splitting the request would cost the same. A fix must first read and hash a scope only once, and the other limits would remain.

**Tests.** `TestWhatTheShippedCollectorConfirmsPassesNoLimit` in `internal/span/record`.
