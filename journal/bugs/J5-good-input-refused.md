# J5: valid profiles and backfills are refused

**Status:** fixed.

**Found by** a model's reading of the documents and the tests; also a model's reading of this journal ([bounding-the-center](../bounding-the-center.md)).

**How it showed.** A wall profile of 21,000 goroutines over 14 s got 400. Alloy retried a push that was too large, for minutes.

**Cause.** `stacks.MaxTime` was 78 hours, which suits CPU time only. Connect's `resource_exhausted` is a code that senders retry.

**Fix.** The limit is 208 days, a million goroutines for 18 s; sums of profiles have stopped short of overflow since [A5](A5-raw-data-freed-unproven.md). Over Connect, "too large" is `invalid_argument`, still with 413.

**The backfill** is left at its pace. Every model takes at least one request on each node, whatever its size, so it ends, and what is refused gets a 503.

**Cost.** None.

**Tests.** `TestAWallProfileOfManyGoroutinesIsTaken` in `internal/model/stacks`, which failed before, `TestAPushInJSONMayHaveManyProfilesWithManyLabels` in `internal/edge/intake`, and `TestAScatteredBackfillEnds` in `internal/edge`. Alloy itself was not run.
