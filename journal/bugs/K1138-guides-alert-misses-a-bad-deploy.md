# K1138: the guide's alert missed a bad deploy

**Status:** fixed.

**Found by** a model-run tester who followed the guide as a new user, on 0ab53f81.

**How it showed.** For four minutes, 30% of one region's orders failed. The rule passed its 1% only after the rollback.

**Cause.** It divided by all spans of all regions, and Express made about eight spans for each request.

**Fix.** The rule takes only server and consumer spans, by service and region.

**Tests.** `TestTheGuideOnTheDemo` in `test` wants the rule to fire on the demo. The deploy that it missed was not repeated.
