# X550: a timeline counted a request that is nested under a wrapper

**Status:** fixed, before any release had it.

**Found by** an independent reading of the changes in [what an edge still costs](../what-an-edge-still-costs.md), by a model.

**How it showed.** A server span had a client that only wraps another, and under that a second server span of the same service, which failed. Three such traces gave the service's timeline 6 requests, of which 3 failed.
By `call.Nested` there are 3, and none failed.

**Cause.** `call.Of` takes such a wrapper for an internal span, so it does not part the two servers. To spare a cache miss, the timeline had come to take each span's own kind, and no longer that of its `call.Span`.

**Fix.** A row's gist has that kind too, and still takes eight bytes. The other rules that took the span's kind run before a trace has its findings, when the two kinds agree.

**Tests.** `TestATimelineHasTheRequestsThatAreNotNested` in `internal/model`.
