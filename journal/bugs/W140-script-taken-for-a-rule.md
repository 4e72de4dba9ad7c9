# W140: a script on a schedule got late spans in the wrong window

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes to rules, run by a model.

**How it showed.** A script asked for `increase` over each window, once that was whole. Two windows of 20 spans read 15 and 25, with no warning.

**Cause.** The fix of [G5+](G5+-delayed-rule-misses-spans.md) took any client that asks about each window's end on a schedule for a ruler, and counted by delivery.

**Fix.** A window's end names that window again, unless the instant query has a `step`. vmalert sends one by default, as its source shows, and Prometheus's API has none. It was not run against vmalert itself.

**Cost.** A ruler that asks about windows' ends with no `step` is answered as release c298602d answered it. That is [W102](W102-delayed-rule-on-a-new-node.md).

**What failed first.** The first fix ignored such a client's schedule altogether, so a ruler with no `step` missed the calls that came during a cut. `TestARuleSeesTheCallsThatCameDuringACut` caught that. A schedule now still brings back what the last answer lacked.

**Tests.** `TestAScriptOnAScheduleGetsLateSpansInTheirOwnWindow` in `internal/center`, which failed before, and `record/clients_on_a_schedule` in `test/cases`.
