# I1: the UI blamed a service for waiting on its callee

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it showed.** `api` called `stock`, 70% locally and 30% in another region, where it slowed from 20 to 400 ms. The card said "This service itself, +117 ms". So it did when 30% of calls timed out with no server span.

**Cause.** A call's own time counted as waiting only if its merged path had no children, so one answered call made all of them the caller's work.

**Fix.** A call's own time is always waiting.

**Cost.** None measured.

**Tests.** `TestTheWaitForCallsThatOnlySomeCalleesAnswerIsNotTheCallersWork` in `test`, in a browser. `TestAnSDKsCallerThatWaitsIsNotBlamed` does so with the Go SDK's spans, for a callee in another region and for timeouts.
