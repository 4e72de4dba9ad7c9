# F16: a client's set-up span doubles its call and hides its failure

**Status:** fixed. It was F2 by another trigger. The doubling came with H4's fix.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Under each client span was a set-up span that named the host, in imitation of Go's otelhttptrace. 100 calls counted as 200, and 100 timeouts showed 0 failed, with no flag.

**Cause.** Any client span with a peer took its parent's call, and was a call of its own. The rules saw only a parent and its child.

**Fix.** A call is followed down from the span that leads it (`call.Making`). A client span with a peer and no method or status code is part of a call to the same peer, and otelhttptrace's are part of any. Pieces, flat cells and joins all use that one type.

**Cost.** Retries that are client spans with the lead's peer, and no method or status code, cannot be told from set-up spans. Those that nothing answers count as one call with their lead. Lists of cut calls keep version 3, with other fields. For a minute of the reference load at 30,000 spans a second, making the sums took 6.2 CPU-s where it took 5.5, on a busy machine, with [F13](F13-dealt-latency.md)'s fix. There are 2% more anchors.

**Considered, or wrong at first.** Merging all nested client spans with one peer would have merged a wrapper's retries, which the conventions give a span each. The first fix took any such span under a request for set-up, whatever it named, and merged sends to one topic through internal spans. An independent test, run by a model, showed that calls made in callbacks then vanished.

**Tests.** `TestACallIsItsLeadsWhateverIsUnderThat`, with every cut of each chain, `TestACallbacksCallIsAnother` and `TestEachRequestUnderAClientIsACall` in `internal/center`.

**Since then.** No set-up span can give a call to another service, since an unanswered call counts only for what its first span names. See [three rules for the service graph](../service-graph.md).
