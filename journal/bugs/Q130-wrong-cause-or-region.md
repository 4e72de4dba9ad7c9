# Q130: a deploy is blamed for an outage of the same window

**Status:** open for one case, in which no fix can exist. The other is fixed.

**Found by** a model's test of the overview, on real processes.

**How it shows.** A deploy that reaches every request, in every region, in the window in which an outage begins is named as its cause.

**Why no fix can exist.** No older version runs after the trouble begins, and the new one never ran before it. A bad deploy that reaches every request at once gives just the same spans, and that is the commoner incident ([the journal](../comparing-with-the-others.md)). Deploys in the windows before and after are not blamed ([Q120](Q120-harmless-deploy-is-blamed.md)).

**What is fixed.** A service that failed from its first request in a new region was shown as a change of all regions together, since that region had no usual time to differ from. It is now compared with the regions that had the service before (`analysis/newborn.go`).
It must fail five times as often as the worst of them, and at least one request in ten, or else most of its requests.

**Tests.** None can show the case that is left, since the plot `deploy-at-once` wants the opposite answer for the same spans. `TestAServiceThatFailsFromItsFirstRequestInANewRegion` in `internal/center/analysis` failed before the fix.
