# G9: graphs dip at the present

**Status:** open.

**Found by** a model's reading of this journal ([rules-at-the-present](../rules-at-the-present.md)).

**How it shows.** Steady traffic of 100 spans a window, 15 of them late, ends in a point of 85.

**Cause.** A service counts as late only from a fifth of its spans (`center/query/lateness.go`).

**Tests.** Expected to fail: `TestAGraphDoesNotDipWhereSomeSpansAreLate` in `internal/center`. No test shows the sum over regions.
