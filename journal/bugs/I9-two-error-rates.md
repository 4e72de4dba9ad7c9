# I9: two pages give two error rates

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** They said 14.7% and 27%. A card also gave "1.0× as slow" as a cause.

**Cause.** Attributes counts all of a service's spans, and By value the requests served (`center/webui/attributes.go`).

**Tests.** Expected to fail: `TestAttributesAndByValueGiveOneErrorRate` in `internal/center/webui`. No test shows the card.
