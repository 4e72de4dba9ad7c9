# G42: after an outage, a service with late spans fell to zero with no warning

**Status:** fixed. It is [G35](G35-late-dip-in-a-cut.md) by another trigger.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** A steady service's spans came 40 s late, and its region was down for 60 s. For 19 s after the restart, the four windows before the outage read 2, 0, 0 and 0 as whole. Then they became 40.

**Cause.** What is still filling was counted back from the newest window. The outage's empty windows moved that on, though they brought no late span.

**Fix.** It is counted back from the last window that is not in the outage (`Lateness.Filling`). PromQL warns from there, and the UI takes those windows as filling.

**Considered.** Holding the graph back as well. A long push-back would then keep the outage itself off the graph for up to ten minutes.

**Wrong at first.** It was counted from the last model with the service's spans. The window in which the outage began has some, so the finder's script still showed one window for 6 s.

**Tests.** `TestAGraphWarnsOfLateSpansThatAnOutageHolds` in `internal/center/prom`, which failed before. No test shows the UI's part.
