# W173: after a node's restart, a ruler with an offset missed late spans

**Status:** fixed.

**Found by** an independent test of the core on real processes, run by a model.

**How it showed.** One of five late failed spans was in no run, with no warning.

**Cause.** Such a ruler is known only by its schedule, which was in one node's memory. Its first run after a restart was answered by window.

**Fix.** The nodes keep their runs in etcd (`internal/center/runs`). See [rules at the present](../rules-at-the-present.md#knowing-in-place-of-guessing).

**Tests.** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, which failed before, and `gray/offset_ruler_misses_late_spans_after_restart` in `test/cases`.
