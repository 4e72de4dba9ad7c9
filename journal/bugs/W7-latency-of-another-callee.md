# W7: a call to another region gets another callee's latency

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** Calls of 30 ms had a p99 of 2 s, with no flag.

**Cause.** An anchor had no duration, so a joined call was dealt any of those of its row.

**Fix.** The key of an unanswered client in a reserve has its duration, in bits of its stamp that were free. A reply carries those after its anchors, so one of c298602d still reads. The center takes the nearest duration that the row has left.

**Cost.** About 2 bytes of the reserve for each unanswered client, and 1 or 2 of the link for each answered key, by arithmetic.

**What it left** was [W32](W32-latency-of-a-late-caller.md), which is fixed.

**Tests.** "an outside host beside a service" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `ledger/untraced_latency_dealt_to_callee` in `test/cases`.
