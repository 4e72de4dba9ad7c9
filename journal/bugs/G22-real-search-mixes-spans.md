# G22: a search of real traces took the region from one span and the tag from another

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** `cloud.region=r1 http.response.status_code=429` gave traces whose 429 was in r2.

**Cause.** `SpanFilter` left the region to its callers, and two of three forgot it.

**Fix.** It judges the region too.

**Cost.** None.

**Tests.** `TestASpanPassesOnlyInARegionThatIsAskedFor` in `internal/center/archive`. It uses the new argument, so what failed before is the finder's script.
