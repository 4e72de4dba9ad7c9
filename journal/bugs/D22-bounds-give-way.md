# D22: the spool can pass its bound, and one window can stop a region

**Status:** open.

**Found by** a model's reading of this journal ([spool-bound](../spool-bound.md), [commit-check](../commit-check.md)).

**How it shows.** Many new operations take a spool of 4,096 bytes to 6,532.

**Cause.** Intake admits spans without knowing what their names and counts will take. A plain model that fails its check has nothing to fall back on.

**Tests.** Expected to fail: `TestTheSmallestSpoolKeepsItsBound` in `test/sim`. No test shows the window that fails even plainly, as no such input is known.
