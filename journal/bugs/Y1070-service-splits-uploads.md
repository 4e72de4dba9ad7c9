# Y1070: a center behind a Kubernetes Service took almost no windows

**Status:** fixed.

**Found by** a model-run tester of upkeep, with a forwarder in place of the Service that the Helm guide gives a region.

**How it showed.** At 8,000 spans/s no window arrived in 241 s, and the log repeated "the center refused: part of the upload is missing". Samples and exemplars failed in the same way.

**Cause.** The shipper spreads a model's chunks over many connections, and a center node keeps chunks in its own memory. The link's page said that an address must lead to one node, and the chart's pages said to use a Service.
The chart's test has such a forwarder, and probably passed because its models are small.
With one address, the shipper also never left a node that refused or was slow, and ignored the center's advice.

**Fix.** Each connection of a session names its node, and any other node relays it there. The shipper moves between nodes through the one address. See [the design](../one-address.md).
A region of 0ab53f81 names no node, so behind a Service it has this bug until it is upgraded.

**Tests.** `TestTheLinkWorksBehindABalancer` and `TestARegionChangesNodesBehindABalancer` in `internal/link`, `TestKeysAreAskedForBehindABalancer` in `center/query`, and the script `chart_service_splits_uploads.py`.
`relay_test.go` has the relay's checks of certificates, and its bounds.
