# V17: a rule records one burst twice

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Its runs added up to 1,000 failed calls for 500, with no warning.

**Cause.** A run took a model again if it had first shown within 3 s of the last run, whose time was a guess. It also took again every window that had had a join since, with all its calls.

**Fix.** The last run is now the one that the node remembers, or else follows from the ruler's stated time. The 3 s remain only for a client that has neither.
Of windows that the last run had, an `increase` takes only what has come for them since.

**Cost.** Each center node keeps up to 8 MiB of recent runs.

**What is left.** [W101](W101-rule-repeats-a-window.md).

**Tests.** `TestARuleThatRunsOnceAWindowSeesEverySpanAndCallOnce` in `internal/center`, which failed before, and `remainders/rule_sees_burst_twice` in `test/cases`.
