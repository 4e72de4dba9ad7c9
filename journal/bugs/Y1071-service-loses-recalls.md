# Y1071: behind a Kubernetes Service, recalls and searches said that a healthy region did not answer

**Status:** fixed.

**Found by** a model-run tester of upkeep.

**How it showed.** From 2 to 11 of 30 look-ups found nothing, with one request of traffic and no fault.

**Cause.** As in [Y1070](Y1070-service-splits-uploads.md). A task waits in one node's memory, and the region's answer came on a connection to another node. The answers to the questions after a restore were fetched from the wrong node likewise.

**Fix.** All connections of a session reach one node, so no handler had to change. See [the design](../one-address.md).

**Tests.** `TestRealTracesCrossBehindABalancer` in `span/exact`; `TestASessionsCallsAllReachOneNode` and `TestLongAnswersAreFetchedFromTheNodeThatMadeThem`, which `TestARegionChangesNodesBehindABalancer` runs behind a balancer; and the script `chart_service_loses_recalls.py`.
