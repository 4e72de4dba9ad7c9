# Q24: trouble that spreads pushes other services off the overview

**Status:** fixed.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it showed.** Trouble of 30 services spread over four regions, and one more service failed. The overview listed 25 of the 31. Release c298602d listed all.

**Cause.** Since the fix of Q2 a service can have several rows, and the list kept the worst 100 rows.

**Fix.** Each service's first change is kept before any service's second. A full list can still lack some regions of a service, which its own page has.

**Tests.** `TestTroubleThatSpreadsHidesNoOtherService` in `internal/center/webui`, and `pages/spreading_crowds_overview` in `test/cases`.
