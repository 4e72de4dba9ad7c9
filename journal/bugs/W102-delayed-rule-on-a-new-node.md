# W102: a ruler can miss spans if it asks as a script does, or changes nodes

**Status:** open. It is what the fixes of [G5+](G5+-delayed-rule-misses-spans.md), [W140](W140-script-taken-for-a-rule.md) and [W141](W141-late-run-skips-a-window.md) left.

**Found by** the tests of those fixes, written by a model.

**How it shows.** A rule that asked about each window's end, with no `step`, never saw three late failures.
If another node answered its last run, a rule with a delay can also miss a window that was under 5 s slower than the next.
So can any rule that states whole seconds, if it runs up to 3 s late and this node has not seen its times wander or lie ahead. Release c298602d did not miss that one.

By reading, the reverse holds too: a script that sends `step` is taken for a ruler, and one on a schedule that once asked too early gets two windows next.

**Cause.** The first request is the same as a question about that window, which must get exactly that window. For the others, each node remembers only the runs that it answered.

**What was tried.** Treating every such request on a schedule as a rule's gave scripts wrong counts. No answer can suit both.

**What a fix needs.** For the skipped windows, the nodes would have to share every rule's runs. That has not been tried.

**Tests.** `TestARulerThatAsksAsAScriptDoesSeesLateSpans` in `internal/center`.
