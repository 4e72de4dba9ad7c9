# D55: an exemplar lacked spans from its middle, and had no note

**Status:** fixed. It came with the following of exemplars ([G7](G7-real-traces-not-whole.md)), and is in no release.

**Found by** an independent test of clients and their answers, run by a model.

**How it showed.** In plain use, with traces that were still running when the rings were searched for them. 5 of 10 exemplars had 1,800 of their 1,801 spans.

**Cause.** Before it appends a request, intake sets aside the spans of sampled and followed traces, and gives the request's memory back.
A search that came during the append was too late for that choice, and too early to find the request in the ring.

**Fix.** A batch remembers which traces it left behind. Once the request is in the ring, a node parses it again if one of those is followed by now (`OnStored` in `edge/supply/node.go`).
A search follows first and reads the ring second, so one of the two has every request. The sample has no such gap: intake sets aside all that any level may want.

**Cost.** One more look-up for each trace of a request, and a second parse of the few requests that meet a search for one of their traces. That was not timed.

**Test.** `TestAnExemplarHasARequestThatWasBeingStoredDuringItsSearch` in `internal/span/exact`, which fails with the fix undone.
