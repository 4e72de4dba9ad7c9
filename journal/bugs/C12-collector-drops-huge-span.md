# C12: the shipped Collector drops a single span of over 12 MB

**Status:** open. The fix of C3 caused it, and stays, since the old bug cost other services' spans.

**Found by** an independent test of that fix, run by a model.

**How it shows.** The Collector confirms a span of 12 to 20 MB over HTTP, logs that it drops it, and sends its neighbours. Nothing is marked.

**Cause.** The Collector bounds a batch by bytes or by count, and not by both. Past 12 MB a batch could have more spans than an edge takes.

**Considered.** Lowering the receiver's limit to 12 MB would make the refusal loud, but would also refuse requests of many large spans, which now count.

**Tests.** Expected to fail: the script `clients/collector_one_large_span` in `test/cases`.
