# W250: the first seconds of slow disks had no mark

**Status:** fixed.

**Found by** a model's test of the fix of [W205](W205-timeouts-leave-no-mark.md).

**How it showed.** When every disk became so slow that senders gave up, the first few seconds had no mark. If those ended a window, it showed as complete. None of the missing spans had been acknowledged.

**Cause.** Slow probes count as evidence until senders are seen to keep giving up, and by then log positions have recorded them.

| Option | Result |
|---|---|
| The leader tells all nodes in the same poll | Built earlier. It shortened the delay from about 11 s to 5 to 7 |
| Its word holds longer | No gain, and undone |
| Hold slow probes back for as long as a sender may wait | Not built. A region with slow disks would seem down at every log position, which stops the duplicate horizon |
| **A later log position withdraws the evidence** | Chosen. A window is committed a grace after its end, which is time enough |

The evidence is withdrawn only if the region is then down, and only since both the first sender that gave up came, and any node last acknowledged a request or completed a quick probe. So one slow edge still marks nothing.

**What is left.** Senders that wait for longer than the grace give up only after the commit. But a probe that is so slow has never counted.

**Tests.** `TestTheFirstSecondsInWhichEveryRequestTimedOutAreMarked` in `test/sim` failed before. It was not tried on real processes.
