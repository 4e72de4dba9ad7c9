# H16: with a late callee in another region, a ruler with a delay read twice the calls

**Status:** partly fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** Every run read 200 for 100, with no fault.

**Cause.** The callee's region was read by delivery, and the caller's by window. A late join adds the call to the first and withdraws it from the second, and only the addition was read.

**Fix.** For calls, every region's windows are whole only when the latest region's are, so all are read alike.

**Cost.** None.

**Wrong at first.** The guess was that a window was read with joins that the next run read again. That was mended too, but the finder's script still failed. The first test had one region, and passed on the old code.

**What is left.** A join is filed on each region's newest record. If the regions change their order of delivery, the addition and the withdrawal fall in different runs, which read 30 and 120 for 60. Holding a region's joins until it has delivered too would mend the rule, but graphs would count the call twice meanwhile.

**Tests.** Expected to fail: `TestCallsToALateCalleeAreSteadyWhicheverRegionDeliversFirst`. For the fix, `TestCallsToALateCalleeAreSteadyForARulerWithADelay` in `internal/center`, which failed before.
