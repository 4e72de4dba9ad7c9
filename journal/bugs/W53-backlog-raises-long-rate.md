# W53: a backlog raises a rule's long rate for several runs

**Status:** open.

**Found by** an independent test of the fixes to rules and to `init`, run by a model.

**How it shows.** An edge was away for eight windows, and its sender queued a steady 20 spans a second. A rule's rate over twelve windows read 20 at first, and later climbed to 33 in eight runs.
The manual had promised a rise for one run, which holds only for a range of one window. Release c298602d climbs in the same way. If the outage's windows are lost, the rise is higher, and lasts one run.

**Cause.** A rule counts the late spans of every model in its range, or it would read steadily late traffic as low. The outage's empty windows leave the range before the model with their spans does.

**What a fix needs.** It must tell a backlog from steady lateness for each series, and still show a rule each late error for its whole range. None has been tried.

**Tests.** `TestABacklogRaisesARulesLongRateForOneRunAtMost` in `internal/center/prom`.
