# W171: a rule read an overdue region's calls as 0, and calls to it as doubled

**Status:** fixed.

**Found by** an independent test of the core on real processes, run by a model.

**How it showed.** In one run, `increase` of steady calls was 0 for 100, and `rate` of others was 20 for 10.

**Cause.** One new join gave all of the overdue region's series a value. `increase` filled in zeros, and `rate` took the region's old window whole.

**Fix.** An overdue region with no new window has only the calls that were joined since the last run, and no zeros. See [rules at the present](../rules-at-the-present.md#knowing-in-place-of-guessing).

**Tests.** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, which failed before, and `gray/overdue_region_reads_zero_calls` in `test/cases`.
