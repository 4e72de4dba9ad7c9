# C12: the shipped Collector dropped a single span of over 12 MB

**Status:** fixed. The fix of C3 had caused it.

**Found by** an independent test of that fix, run by a model.

**How it showed.** The Collector confirmed a span of 12 to 20 MB over HTTP, logged that it dropped it, and sent its neighbours. Nothing was marked.

**Cause.** The Collector bounds a batch by bytes or by count, and not by both. A bound in bytes drops a span that is larger. A bound by count lets merged spans grow past any size.

**Fix.** It no longer merges requests, and splits them at 1,024 spans. So no request is larger than the 20 MiB that its receiver takes.

**Cost.** Senders' small requests stay small, and those cost an edge about three times the CPU for each span. One request can still be past an edge's limits: it takes
over 2,000,000 attributes of about 10 bytes each in 1,024 spans.

**Considered.** Lowering the receiver's limit to 12 MB would refuse requests of many large spans, which count. Raising an edge's limits would raise the memory that one request can take.

**Tests.** `TestTheCollectorPassesOnTheLargestSpanThatItConfirms` in `test`, `TestTheShippedCollectorsBatchesPassNoLimit` in `internal/edge/intake`.
