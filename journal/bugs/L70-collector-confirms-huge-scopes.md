# L70: the Collector confirmed some requests that passed an edge's other limits

**Status:** fixed. It is what the fix of [C12+](C12+-collector-drops-many-attributes.md) left.

**Found by** the model that fixed C12+, by reading the limits.

**How it showed.** The edge refused the request for good, so the Collector dropped it. It took a scope of over 136 kB with 960 spans, or within 20 MiB over 2,000,000 credentials, dropped attributes or attributes of one span. No sender is known to make these.

**Cause.** The Collector can bound a batch by its spans or by its bytes, and knows none of the edge's other limits.

**Fix.** Each of those limits now costs detail first, and refuses only what no batch of that Collector can have. A request that was taken before is taken as it was.

| Past | The edge |
|---|---|
| 128 MiB of scopes | Cuts further spans' scopes to 16 KiB, once for each scope. Their resource says that values are missing, and that rows are unknown if a dimension read one |
| 2,000,000 attributes, within one span or resource | Discards those that could not be among its 1,024, and reads on |
| 2,000,000 credentials | Blanks each further text with several whole, and the rest of its array, as the unread end of a command may change what its next argument is |
| 2,000,000 dropped attributes | Goes on to as many as 20 MiB can hold |

**Cost.** By arithmetic, the lists of a worst request can take 74 MB for credentials in place of 24, and 67 MB for dropped attributes in place of 32. On a busy machine, such requests of 20 MiB took up to 5 s to parse twice and expand.

**What failed.** Without the limit on scopes, 960 spans under an array of 1 MB took 4.8 s, since the encoder reads it again for each span, under its lock. Reading it only once needs a cache in four places, and still leaves its keys to hash and its uncoded values to write for each span. So the scope is cut.

**Tests.** `collector_test.go` in `internal/span/record`.
