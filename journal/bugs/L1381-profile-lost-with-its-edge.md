# L1381: profiles that are sent to a dead edge are lost, with no mark

**Status:** open. No fix has been tried.

**Found by** a model that compared the documents with the promises, on 0ab53f81.

**How it shows.** Of two copies of the guide's Go example, the one whose edge was dead during an upload has a profile fewer. No window is marked. That profile was never acknowledged.

**Cause.** The guide sends profiles straight to the edges, and Pyroscope's SDKs for Go and Node never retry. One edge's death marks nothing, for the reasons in [M15](M15-one-edges-refusals-unmarked.md).

**What a fix needs.** Something between the profiler and the edges that queues and retries, as the Collector does for spans.

**Tests.** `senders/profile_lost_with_its_edge` is expected to fail.
