# G29: a graph takes back a window that it had shown

**Status:** fixed.

**Found by** the audit, in two of [the drills](../drills.md), with the default windows of 60 s.

**How it showed.** For up to about two minutes after a window was applied, a PromQL graph of a service had no point and no state for it, while `operations` had its counts. Sometimes an earlier graph had shown it.

**Cause.** A graph [ends at the last whole window](../../docs/reference/promql.md#the-present), and that was worked out afresh for each query. So the end moved back:

- when a service came to count as late, or as later;
- when a region that had been overdue, or had never delivered, began to hold the others back;
- in the service graph of one region, when a cut call came after windows that had none;
- once a window, for a dashboard that rounds the present down to its step. Its range then ended in delivered windows, so it got them all, with [G9](G9-graphs-dip.md)'s dip, until the next step.

A graph that waited for another region did not say so. And the audit took every window past a graph's end for a pending one, though holding back is promised.

**Fix** (`center/prom/graph.go`). The end is the furthest that it has been after any recent delivery. The ledger has the times, so no node keeps state and all agree. A range within a step of now reaches the present.
`infos` says where a graph ends if it leaves out applied windows, and a warning names a region that it has gone on without.

The audit accepts an early end only if the graph states it. It then asks for each window that was left out by itself, and judges it as before. It also fails a graph that ends before an earlier one, or over 10 minutes back.

**Cost.** A graph that is held back by n windows reads the counts of n more models. A range that ends within a step of now no longer gets the windows that are still filling. Windows that were shown before their spans proved late stay, with a warning.

**What we refused.** Never holding back would bring G9 back. Always holding back, wherever a range ends, would break the promise that a range of delivered windows gets them all.
One of the two is needed for *every* pair of ranges to agree: a range that ends over a step ago can have a window, with a warning that it is not whole, that a later range up to the present leaves out.

**Tests.** `TestAGraphNeverTakesBackAPoint`, `TestAGraphOfOneRegionKeepsItsWindowsWhenItsFirstCallFromAnotherComes`, `TestAGraphThatIsRoundedToItsStepDoesNotDipAndSaysWhatItLacks` and `TestAGraphNamesWhatItLacksOfARegionThatIsBehind` in `internal/center/prom`, which all failed before.
