# W53: a backlog raises a rule's long rate for several runs

**Status:** fixed.

**Found by** an independent test of the fixes to rules and to `init`, run by a model.

**How it shows.** An edge was away for eight windows, and its sender queued a steady 20 spans a second. A rule's rate over twelve windows read 20 at first, and later climbed to 33 in eight runs.
The manual had promised a rise for one run, which holds only for a range of one window. Release c298602d climbs in the same way. If the outage's windows are lost, the rise is higher, and lasts one run.

**Cause.** A rule counts the late spans of every model in its range, or it would read steadily late traffic as low. The outage's empty windows leave the range before the model with their spans does.

**Fix.** Late spans from before the range stand in for those that the range still lacks. If a series' new models bring 98% of its spans in time, it lacks none, so its `rate` has only the late spans that are new.
Late errors of a series that has no others still stay for the whole range, and `increase` is unchanged.

**What we did not choose.** To keep only the late spans within a service's usual lateness would make traffic that is over ten minutes late read low.

**Cost.** A rule's `rate` over several windows reads its newest model up to four times more.

**Tests.** `TestABacklogRaisesARulesLongRateForOneRunAtMost` in `internal/center/prom` failed before. `TestLateErrorsStayInARulesRateForItsWholeRange` guards the other side.
