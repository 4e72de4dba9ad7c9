# W87: a late callee's calls count twice, unmarked, while their joins are held up

**Status:** fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** With the caller's region cut off, 50 calls whose servers came three windows late showed as 100 for 18 s, with no mark.

**Cause.** Only the windows of unjoined models were marked, and not the earlier ones that those add to.

**Fix.** Those are marked too, once a region that owes keys has been silent for 3 s, or two windows and 20 s after their model's end. Nearly every model has late spans, so marking at once would mark many windows at every delivery.
Until then such a call shows at both ends, as during any join.

**Tests.** `TestALateCalleesWindowIsMarkedWhileItsJoinsAreHeldUp` in `internal/center`.
