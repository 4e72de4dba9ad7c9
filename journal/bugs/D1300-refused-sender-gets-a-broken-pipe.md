# D1300: a slow sender that was refused got a broken pipe

**Status:** fixed.

**Found by** a model-run tester of unsteady tests, who paused the senders of `TestAFloodOfLargeRequestsStaysUnderAMemoryCap` for 700 ms at a time. One run of 25 failed.

**How it showed.** A request over HTTP/1 ended with "broken pipe", where the manual promises 503. The test then added a false report of more spans acknowledged than stored.

**Cause.** An edge answers a request that it refuses or cuts off without reading the rest of its body. It then read on for only 500 ms, and closed. A client that was still writing got a reset.
That needs no pause: a client that writes before it reads, and takes over half a second for its body, missed every early answer, a 401 or a 413 too.
The test looked its status up in a map, and went on with the zero value, which is `codes.OK`.

**Fix.** After such an answer the server discards what comes until the client closes, for up to the 30 s that a request may take. A server that is stopping waits only the 500 ms. The test fails on an unknown status as before, and no longer counts it.

The tester proposed to stop the budget's clock in the test, so that nobody is cut off. That would have hidden the product's fault.

**Cost.** An edge reads and discards the whole of a refused body that its client goes on sending. That takes no memory of the budget.

**Tests.** `TestASenderThatIsCutOffGetsItsAnswerAfterAPause` in `internal/edge/intake`, which fails without the fix.
