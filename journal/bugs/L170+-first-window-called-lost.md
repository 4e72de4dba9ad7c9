# L170+: a region's first window was called lost, though nothing was

**Status:** fixed.

**Found by** a failure of `TestAnOperatorsStepsLoseNothing/seed=2472` in CI, which a model-run tester traced.

**How it showed.** A region began in the last quarter of a second of a window, and its only voter was replaced before its first delivery. That window was `lost` for good, and PromQL gave no value for it, though all its spans counted.

**Cause.** A new region begins at its first log position, and its heartbeat names that window. A region that has lost etcd's data begins at its oldest frame, as nothing else on its disks has a date.
The first frame was a probe or a request from a moment later. If that was in the next window, the center took the window between for lost. [L170](L170-first-window-chosen-too-early.md) had the same effect by another cause.

**Fix.** Until a log position lists a frame, each edge stores an empty frame before anything else, and dates it at the first log position. A segment's date is only a lower bound on when its data came, so an earlier one is safe.
It costs an edge one append in the region's first second or two. No format changed.

| Option that lost | Why |
|---|---|
| Store a probe before the first heartbeat, with its own time | That may be in the next window too. Which window is first would then depend on whether the region was rebuilt |
| Date only the first probe early | A request can come before it |
| Have the center tell the region where it began | It changes the protocol, and fails while the link is cut |
| Begin a rebuilt region a little before its oldest frame | A pause or a slow disk makes the gap as long as it likes |

**Tests.** `TestARebuiltRegionBeginsInTheSameWindow` in `test/sim`, with a probe first and with a request first. Both failed before the fix. `leads/first_window_called_lost` has the steps on real processes.
