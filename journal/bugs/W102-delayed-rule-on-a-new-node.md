# W102: a ruler with a delay can miss spans when it changes nodes

**Status:** open. It is what the fix of [G5+](G5+-delayed-rule-misses-spans.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** A rule that asked about each window's end, each time on a node that had just started, never saw three late failures. If another node answered its last run, it can also miss a window that was under 5 s slower than the next.

**Cause.** Its request is the same as a question about that window, which must get exactly that window. Only its earlier runs tell them apart, and each node remembers only those that it answered.

**What was tried.** Treating every such request on a schedule as a rule's, with 3 s to spare, gave two windows to a script that asked about one. No answer to the request alone can suit both.

**What a fix needs.** The nodes would have to share every rule's runs. That has not been tried.

**Tests.** `TestARulerWithADelaySeesLateSpansOnANodeThatIsNewToIt` in `internal/center`.
