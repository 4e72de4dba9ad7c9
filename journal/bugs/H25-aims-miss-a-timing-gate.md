# H25: keeping a cause's latency can cost a timing gate

**Status:** fixed. The figures here were measured on b28d206d.

**Found by** a model, on a fresh seed after [shared values](../shared-values.md) were built.

**How it shows.** `tracefold fidelity --workload messy --seed 63103 --rate 150000 --services 800 --no-profiles` misses the gate on slow spans that end after their root: 6.3 points for one operation, where 5 are allowed. No flag says so.
Only windows of over two million spans can show it, since smaller ones keep every span's times. Counts, percentiles, shapes and values are exact.

**Cause.** The spans of a slow tenant or pod are aimed at bands of duration, which the center chooses for each row by itself. That leaves the search for times less freedom. With no aims the same run is 3.4 points off, but nothing then keeps a cause's latency.

**Tried at first.**

| | Messy, after the root | Fleet 77002, outside the parent (gate 1) | Incident 63101, a cause's rank |
|---|---|---|---|
| Aims for every cause | 7.0 | 1.27 | 5 |
| Only for clear causes | 6.6 | 0.53 | not run |
| Also for the strongest of each key, in finer bands | 6.0 | 0.92 | 1 |
| The second deal counts idle time afresh, and checking aims takes less of the search's budget. | 6.3 | 0.90 | 1 |
| That, with half the cost for a missed aim | 6.4 | 0.61 | 42 |

The other two gates so have little margin too. Messy hardly moves with the aims below the tail, so the firm ones at a cause's p99 are the likely cause.
About one shared cause in 300 also misses its p99 by over 10%, where the center finds no aims that meet its quotas.

## The fix

There were three faults, and the first fresh seeds found the second. All runs have 150,000 spans/s, 800 services and no profiles. Each row adds to the one before.

| Messy, after the root, in points | Seed 63103 | 33002 |
|---|---|---|
| Before | **6.3** | not run |
| Spans of a cell with the same causes trade their aims. Only the edges of a cause's own p99 bind it | 4.8 | not run |
| Spans choose their bands in the order that their trees' ranks suggest | 3.5 | **6.0** |
| The center's search trades cards too | 5.0 | not run |
| A timed tree's rounding errors do not add up | 4.9 | **5.7** |
| Bands go by rank, and only the fewest and nearest are traded. A timed span's side of the root's end comes before its order among siblings | 2.6 | 1.6 |
| For comparison: the row before last, with no aims at all | 1.6 | not run |

**1. Aims asked for too much.** Every span from the lowest p99 of any of a service's causes upwards was bound to one band, and each class met its quotas in every band. Most causes are doubtful pods and zones,
so nearly all slow spans were shared out anew, class by class. A query of 326 ms then went to one pod and its consumer's long duration to another, and no trade was allowed to join them.
Now every cell's durations first go by the rank of their trees, which is the same in all of a tree's cells. Only causes that stand out get their quotas. For the rest, a local search (`values/mend.go`)
makes the count at the two edges of each p99 exact, and trades the durations that differ least first. In a small case, 766 of 12,000 queries were half as long again as their consumer, and now 3 are.

Trading aims was our guess at the whole fix. It is kept, but the second to fifth rows differ by no more than the draw does. Comparing with no aims showed that they were still the cause.

**2. Timed trees crossed the root's end.** Listing the slow spans of the worst operation showed that the missing ones were in timed trees. Each level of a tree could move a span by a third of its distance from the root's end,
so four levels could take it across. Each subtree now passes up what is left of its leeway. A span that starts after its parent also kept its start at the cost of its end, which only a consumer needs. That saves 0.13 MB on messy.

**3. The center could not always meet a p99.** Where a span's own value is counted together with a shared one, cards were dealt first, sometimes so that no choice of bands could meet the quotas. The search now also trades cards that agree in their shared values.
In the five runs below, none of 13,351 p99s of causes with 200 spans was over 10% off. Before this step, 5 of 19,012 were. The search is bounded, and in classes of tens of thousands of spans it can leave an edge off by up to three spans.

| With all of it | After the root | Outside the parent | A planted cause's rank |
|---|---|---|---|
| Messy, fresh seeds 33011, 33012 and 33013 | 2.4, 2.5, 4.7 | 0.06 at most | |
| Fleet, fresh seed 33014 | 2.0 | 0.42 | |
| Incident 63101 | 1.1 | 0.04 | 1 |

The 4.7 had a fourth cause, which is older than aims. By a clock of milliseconds, many parents take exactly as long as their children. A dealt parent then got 2 ns more than a timed one,
so the operation's slowest spans were all dealt ones, and none was of the skewed hosts whose trees are timed. A parent now grows only if its children need that, and the run is 2.1 points off.

With that change and [H36](H36-dealt-tree-takes-a-timed-skew.md)'s, and so with other draws, seed 63103 is 4.0 points off. The measure is the worst of hundreds of operations, and moves by a point or more with the draw, so the margin is still modest.

**Tests.** `aims_test.go`, `TestEqualParentsStayEqualInTimedAndDealtTrees` and `TestADeepTimedSpanKeepsItsSideOfTheRootsEnd` in `internal/model/regen`. `TestWorkloadsMeetTheirTimingGates` in `test/cases` has both long runs.
