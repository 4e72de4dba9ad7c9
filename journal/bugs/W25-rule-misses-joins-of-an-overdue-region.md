# W25: no rule saw calls that were joined while the callee's region was cut off

**Status:** fixed.

**Found by** an independent test that recorded what clients got while regions lost their power, run by a model.

**How it showed.** 150 calls timed out, and their callers' spans reached the center while the callee's region was overdue. `edges` had all 150 failures, and none of 218 runs of a rule saw one.

**Cause.** A joined call is filed in its callee's region. A rule got no value from an overdue region unless it had delivered a window since the last run, and new joins did not count as news.
When the region came back, those joins were old.

**Fix.** An overdue region has a value whenever it has anything that the last run did not see.

**Tests.** `TestARuleSeesCallsThatAreJoinedWhileTheCalleesRegionIsCutOff` in `internal/center`, which failed before.
