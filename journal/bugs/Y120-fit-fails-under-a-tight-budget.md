# Y120: `fit` failed with "corrupt data" under some tight budgets

**Status:** fixed.

**Found by** `TestCoarseningFitsTheBudgetInOrder`, once the new dimension of [P12](P12-more-calls-counted-twice-or-merged.md) had moved one service's size.

**How it showed.** The merge failed with `a bad cell`. Only `fit` was affected, as an edge makes a new merger for each plan.

**Cause.** A plan for a smaller budget can fold a service less than the last plan did, and the merger had already renamed its rows.

**Fix.** It reads its parts again.

**Tests.** `TestAMergerFollowsAPlanThatFoldsLessThanItsLast` in `internal/model`.
