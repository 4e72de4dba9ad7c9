# D35+: decoding could not be cancelled

**Status:** fixed. It is what the fix of [D35](D35-shared-text-in-profiles.md) left. It was also reported as D37+.

**Found by** a model's reading of the code and the documents.

**How it showed.** One allowed request takes up to 10 s of CPU. It kept its place in the queue for that long, even once its sender had given up, so two of them stopped the intake of spans on one core.

**Cause.** The decoders of JSON and of a single profile did not look at their context, and never gave way.

**Fix.** JSON queues again after each 250 ms, as a push does between its profiles, and ends there if its context has. The decoder of pprof looks at the context as it counts its work.

**Cost.** A comparison for each member of a JSON object; not measured. A single profile keeps its place, since its memory is not yet charged. Over HTTP/1 an edge does not learn that a sender has hung up, so such a request is decoded and stored.

**Tests.** `TestCostlyDecodingEndsOnceItsSenderHasGivenUp` in `internal/edge/intake`.
