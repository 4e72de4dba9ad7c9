# G29: a graph lacks a window that other views show

**Status:** open.

**Found by** the audit, in two of [the drills](../drills.md), with the default windows of 60 s.

**How it shows.** For up to about two minutes after a window is applied, a PromQL graph of a service has no point and no state for it, while `operations` has its counts. Sometimes an earlier graph had shown it.
The audit fails that as going back, and as two views that disagree: 88 and 52 times in a run of 8 minutes, also after its faults had ended.

**Cause.** Not confirmed. A graph is [held back](../../docs/promql.md#the-present) while its services' spans are usually late, as the audit's are, and since [G9](G9-graphs-dip.md) any share of late spans counts.
Either that should show the window's state, and never take back a point, or the audit must allow for it.

**Tests.** None yet, as it was found too late. `test/drills/soak.py` shows it.
