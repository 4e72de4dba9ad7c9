# I19: one service's backlog took another's spans out of By value and Attributes

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 200 of 600 requests failed, on time. By value showed 400 requests and no error, as exact.

**Cause.** A model counted if most of all its spans were in the range.

**Fix.** It counts if most of that service's are. If a model is left out with more than a few of them, the counts say that they are not exact.

**Cost.** One more block of sums is read for each model.

**Tests.** `TestValuesCountBesideAnotherServicesBacklogAndOncePerRequest` in `internal/center`, which failed before.
