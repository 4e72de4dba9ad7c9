# G5: rules never saw some failed calls

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls failed during a link cut, and nine runs of a rule saw 0. Another rule never saw 40 calls that failed only in a late callee.

**Cause.** Joins are filed on a region's newest record, which the last run may have read already. And a late callee's join adds a failed call and withdraws an open one, so the count
was 0 and the errors were dropped with it.

**Fix.** A record's joins say when they last changed, and a rule takes that record again. It gets the busiest range or the mean, as after any cut, so steady traffic stays steady. A ruler with
a delay of its own does so after another region was overdue. A change may have more errors than calls.

**Cost.** A burst can show in two runs. Telling each step's rows apart would avoid that, but needs a file for each step.

**Not changed.** A ruler with a delay of its own gets exactly the windows that it names while deliveries are regular, so it misses rare late spans, as [the manual](../../docs/reference/promql.md#the-present) says.

**Tests.** `TestARuleSeesTheCallsThatCameDuringACut` and `TestARuleSeesCallsThatFailedOnlyInALateCallee`. Both failed before.
