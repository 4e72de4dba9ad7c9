# W102: a ruler can miss spans if it asks as a script does

**Status:** no bug, but a limit. It is what the fixes of [G5+](G5+-delayed-rule-misses-spans.md), [W140](W140-script-taken-for-a-rule.md) and [W141](W141-late-run-skips-a-window.md) left.

**Found by** the tests of those fixes, written by a model.

**How it shows.** A rule that asked about each window's end, with no `step`, never saw three late failures.

By reading, the reverse holds too: a script that sends `step` is taken for a ruler, and one on a schedule that once asked too early gets two windows next.

**Cause.** The first request is the same as a question about that window, which must get exactly that window.

**What was tried.** Treating every such request on a schedule as a rule's gave scripts wrong counts. No answer can suit both.
A ruler that asks about each window's end with no `step`, and a script that fetches each window as it ends, send the same bytes at the same times, so no memory of earlier runs tells them apart. The script must get that window's spans and no others. The ruler must also get the late spans of earlier windows.
Release c298602d promised the script its answer. Only the client can say which it is, and a `step` or a time inside the window does that.

**What is fixed.** A rule could also skip a window if another node had answered its last run, which release c298602d did less often. The nodes now [share their runs](../rules-at-the-present.md#knowing-in-place-of-guessing), and `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center` checks that.

**Checked by another model,** which agrees. The promise to rules is for those that ask about the present, and c298602d said that a ruler which names a whole window "gets exactly the windows that it names".
The two clients send the same requests, so no answer suits both. The docs did not say that a schedule also brings back a window which its last run was too early for, and now do.

**Tests.** `TestOnlyAStepTellsARulerThatAsksAboutWindowsEndsFromAScript` and `TestAScriptOnAScheduleGetsLateSpansInTheirOwnWindow` in `internal/center`. The first replaces a test that asked for the impossible, and was expected to fail.
