# J8: good filters with an older name were refused

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** `edges?where=deployment.environment=prod` was a 400 once that key was a dimension. So was a search for exemplars by `http.status_code`. Both came with the fix of G11.

**Cause.** The operator's own keys were applied to calls, which have none, and were looked up with a real trace's kind. Two names of one dimension were refused before it was known whether one was added.

**Fix.** Calls translate older names themselves. A name whose dimension is taken stays as it is, and is refused only if it is no dimension.

**Cost.** None.

**Tests.** `TestAnOlderNameWorksBesideAnyOtherFilter` in `internal/center`, which failed before.
