# I9: two pages give two error rates

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** They said 14.7% and 27%. A card also gave "1.0× as slow" as a cause.

**Cause.** Attributes counts all of a service's spans, and By value the requests served (`center/webui/attributes.go`).

**Fix.** Attributes compares the requests served. Values that stand out only among all spans follow, marked, since a database's shard may be the cause. That reads the models twice. A card gives a value whose mean is under 1.25 times the rest's by its p99, and not in red.

**Tests.** `TestAttributesAndByValueGiveOneErrorRate`, `TestAValueOfTheCallsMadeIsStillACause`. In a browser, with the Go SDK's spans and the card: `TestPagesGiveOneErrorRateOfAnSDKsRequests`.
