# W141: a rule that ran two seconds late skipped a window

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes to rules, run by a model.

**How it showed.** A rule ran a second before one delivery, and a second after the next. It never saw the first of those windows.

**Cause.** The fix of [V17](V17-rule-sees-burst-twice.md) put the last run too late in three ways. It took any time in whole seconds for a schedule's. It trusted a ruler's clock.
And of two rulers that state the same times, it could take one's run for the other's.

**Fix.** A node no longer goes by the stated time once it has seen that wander or lie ahead. Of the runs that stated one time within 3 s, the first counts.

**Cost.** Such rules can read a window twice if they run within 3 s after a delivery, as in release c298602d.

**What is left.** A node that has yet to see the rule's times wander still trusts them. Since the nodes [share their runs](W102-delayed-rule-on-a-new-node.md), that holds only for a rule of which no run is known.

**Tests.** `TestARuleThatRunsALittleLateSkipsNoWindow` in `internal/center`, which failed before in all three ways, and `record/clients_on_a_schedule` in `test/cases`.
