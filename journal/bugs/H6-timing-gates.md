# H6: regenerated timing misses its gates

**Status:** open. Whole trees are much nearer to their gate, and cut ones are not.

**Found by** a model's reading of this journal ([after-the-root](../after-the-root.md), [attributes](../attributes.md)).

**How it shows.** On the messy workload, slow spans that end after the root are 7.25 points off, against a gate of 5. On fleet, the critical path of the slowest 1% is 0.058 off, against 0.05.

**Cause.** A cell counted durations, places and waits, and did not say which span had which. The search that repairs that gives up on wide trees and skewed hosts (`model/regen`).

**What was done.** [Traits](../traits.md) brought each span's duration to 9%. With it now goes a *stand*: its place, its wait or distance, and its rank under a parent that may end after the top.
A child that is known to lie inside its parent is kept there.

| After the root, in points; and the slowest critical paths | Incident, seed 7, small | Fleet, 91112, small | Messy, 91104 | Fleet, 91102 |
|---|---|---|---|---|
| Before | 5.1; 0.006 | 9.8; 0.046 | 8.3; 0.025 | 2.9; 0.060 |
| With grades | 4.5; 0.006 | 10.5; 0.043 | not run | not run |
| And places and waits | 2.6; 0.006 | 9.0; 0.041 | 5.1; 0.020 | 5.8; 0.052 |
| And children kept inside | 2.6; 0.006 | 1.2; 0.058 | 4.8; 0.023 | 3.9; 0.056 |
| And ranks | 1.2; 0.006 | 1.2; 0.054 | 4.8; 0.023 | 2.9; 0.058 |

These ran without profiles. With them, messy's model has another id and so other draws, and misses at 7.25 points, on a consumer. The small runs have 10,000 spans/s. Keeping children inside costs the critical path: two of six small runs now miss its gate by up to 0.004, and two missed the other by up to 4.8 points.

**What failed.** Keeping whether each span ran beside the sibling before it changed no measure. We think that the overruns come from siblings whose stages are not in their shape's order.

**What is left.** Such families, and the pieces of a cut tree, which do not know each other's ends. Small causes and the false wait under a bad clock were not tried. A model without traits is as it was.

**Tests.** Expected to fail: `TestTheMessyWorkloadMeetsItsTimingGates` in `test/cases`. No test shows small causes and the false wait.
