# H16: with a late callee in another region, a ruler with a delay read twice the calls

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** Every run read 200 for 100, with no fault.

**Cause.** The callee's region was read by delivery, and the caller's by window. A late join adds the call to the first and withdraws it from the second, and only the addition was read.

**Fix.** For calls, every region's windows are whole only when the latest region's are, so all are read alike. Joins that another region's next window brings are filed apart, and count as delivered with that window.

**Cost.** A window may have a second file of joins.

**Wrong at first.** The guess was that a window was read with joins that the next run read again. That was mended too, but the finder's script still failed. The first test had one region, and passed on the old code.

A join was then still filed on each region's newest record. If the regions changed their order of delivery, the addition and the withdrawal fell in different runs, which read 30 and 120 for 60. Holding a region's joins until it has delivered too would have mended the rule, but graphs would have counted the call twice meanwhile.

**Tests.** `TestCallsToALateCalleeAreSteadyForARulerWithADelay` and `TestCallsToALateCalleeAreSteadyWhicheverRegionDeliversFirst` in `internal/center`, which both failed before.
