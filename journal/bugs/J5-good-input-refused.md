# J5: valid profiles and backfills are refused

**Status:** open.

**Found by** a model's reading of the documents and the tests; also a model's reading of this journal ([bounding-the-center](../bounding-the-center.md)).

**How it shows.** A wall profile of 21,000 goroutines over 14 s gets 400.

**Cause.** `stacks.MaxTime` bounds wall time as it does CPU time. Connect's `resource_exhausted` is a code that senders retry. A model takes only some windows of each operation.

**Tests.** Expected to fail: `TestAWallProfileOfManyGoroutinesIsTaken` in `internal/model/stacks`. No test shows Connect's code, and the backfill.
