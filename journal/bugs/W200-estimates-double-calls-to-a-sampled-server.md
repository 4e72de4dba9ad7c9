# W200: the estimated graph nearly doubled calls to a server that samples more than its caller

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** `cart` kept every span and `bank` one in 16. For 1,600 calls, `traces_estimated_service_graph_request_total` was 3,068, with no warning. So were the API's estimate and the UI's rate.

**Cause.** An answered call had its server's weight, which stands for the 15 calls whose server spans were sampled out. Those also counted, as open calls with their clients' weight.

**Tried, and undone** (commit 5aa5a2fd). If a client's open calls counted on the same edge as its answered ones, and its weight was the smaller, an answered call was counted with that weight. The durations, and the failures that only the server saw, kept the server's weight, as no open call has them.
The sum over all regions was then right. But an independent test of the fix, run by a model, showed that every answer without the open calls became wrong: `edges` estimated 100 calls for 1,600, 10% of errors showed as 100%, and failures over calls in the server's region was 1.6.
That would fire alerts, which is worse than the bug. The excess also remained if the center learned the server's name only later.

**What a fix needs.** It is the open calls that are counted again, so they should lose their weight, and the answered ones keep theirs. But a call to a server that has died is open too, and only its client shows that outage.

**Fix.** What was sent and what was received each have the weights of their own spans, so both estimate 1,600. The merged estimate has the doubt `sampled-apart` wherever the two ends state different rates.

**Tests.** `TestACallWhoseServerSamplesMoreIsEstimatedOnceAtEachEnd` and `TestEachEndHasItsOwnSamplingHoweverItIsTracedAndCut` in `internal/center`. `TestTheServersSideOfSampledCallsHasItsOwnWeight` and `TestAServerThatSamplesMoreAndIsNotNamedKeepsItsEstimate` guard the merged estimate.
`TestTheEstimatedCallsToAServerThatSamplesMoreAreRight` asks for the right number, and is expected to fail.
