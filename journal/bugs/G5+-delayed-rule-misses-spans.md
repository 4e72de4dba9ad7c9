# G5+: a ruler with a delay misses spans

**Status:** fixed. It is what the fix of [G5](G5-rules-miss-calls.md) left. It was also reported as M18.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Of 60 rules that asked about 30 s ago, 2 never saw a window whose delivery took 2 s longer, and 10 never saw a late span.

**Cause.** A time within a delivered window got exactly that window, since the center could not tell such a rule from a question about the past.

**Fix.** A time inside the newest delivered window now counts by delivery. A window's end does too, if the query has a `step`, as vmalert's have.
A node remembers its answers' moments (`prom/runs.go`), so it also knows when the last run came too soon for a window. See [rules at the present](../rules-at-the-present.md#which-run-was-the-last).

**Cost.** A script that asks about a time inside each window is taken for a rule. At first, so was one that asked about each end ([W140](W140-script-taken-for-a-rule.md)).

**What failed first.** The first version gave such a script two windows if it asked just after a delivery. A question about a delivered window now gets the one before only if this node's last answer lacked it, or it was over 5 s slower. `TestAScriptThatAsksAboutEachNewWindowGetsOnlyThat` shows that.

**What is left.** [W102](W102-delayed-rule-on-a-new-node.md).

**Tests.** `TestARuleThatRunsOnceAWindowSeesEverySpanAndCallOnce` in `internal/center`, which failed before, and `remainders/delayed_rule_misses_spans` in `test/cases`.
