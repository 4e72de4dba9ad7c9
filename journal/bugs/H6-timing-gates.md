# H6: regenerated timing misses its gates

It was also reported as V15, S11, S18, F35 and F37.

**Status:** open for windows of over two million spans, small causes and the false wait. Smaller windows meet their gates.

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

## The fleet

Two causes were found by listing each operation's time on the critical path, real against regenerated.

- **A child that was kept inside overlapped its sibling**, which took that sibling off the path and blamed their parent. An excess of up to an eighth of the parent now makes the first children start early.
- **Servers whose callers gave up were slid** to meet the counts of spans after the root, though their stands say where they lay. The search now first moves children within their parent's idle time (`shove.go`).
  It slides such a server last, and only if the operation as a whole is still off.

| After the root, in points; the critical path; its slowest 1% | Before | After |
|---|---|---|
| Fleet, 91102 | 3.9; 0.015; **0.058** | 2.0; 0.006; 0.022 |
| Fleet, seed 7, 2,000 spans/s, without profiles | 0; **0.034**; **0.057** | 0; 0.013; 0.009 |
| Fleet, seed 7, small | 0.8; 0.030; 0.036 | 0.8; 0.013; 0.013 |
| Fleet, 91112, small | 0.8; 0.007; 0.013 | 0.4; 0.005; 0.011 |
| Messy, 91104 | **6.3**; 0.014; 0.023 | **5.6**; 0.015; 0.024 |
| Messy, 91114, small | 3.2; **0.040**; **0.230** | 2.9; **0.041**; **0.229** |

The first two runs guided the changes. Never sliding those servers gave 14.6 points on the first, and 7.8 with the new move. Sliding them for every slow tier left the slowest 1% at 0.058.
Messy's 91104 had 4.5 points before the first change, which may be chance. Children outside their parent are up to 0.13 points further off.

## Real starts

The slowest trees now keep each span's start, and so do all trees of a window of up to two million spans. [Real starts](../real-starts.md) has the design, the costs and what failed.

| After the root, in points; the critical path; its slowest 1% | 732badbd | Now |
|---|---|---|
| Messy, 91114, small | 3.2; **0.041**; **0.229** | 2.5; 0.008; 0.005 |
| Messy, 91104 | 3.4 to **6.7** by the draw; 0.014; 0.024 | 1.7; 0.013; 0.018 |
| Four seeds of messy that no change had seen, at the worst | not run | 2.6; 0.011; 0.014 |
| Messy, 77001, 150,000 spans/s | **5.2**; 0.010; 0.016 | **7.3**; 0.009; 0.013 |
| Messy, 77004, 150,000 spans/s | not run | 4.1; 0.014; 0.009 |

**What is left.** In a larger window the quicker trees are dealt as before, and the gate on spans after the root is the worst of hundreds of operations. Fleet's 77002 at 150,000 spans/s also misses the gate on waits, at 13.2%,
but only once the trees of a flagged service are left out. 732badbd passes that run, and we did not find out whether the difference is chance. Small causes and the false wait under a bad clock were not tried.

**Tests.** `TestWorkloadsKeepWhatMustBeExact` in `internal/tools/fidelity/trial` now holds the fleet to all gates. `TestWorkloadsMeetTheirTimingGates` in `test/cases` has the long runs, of which only the large one of messy is expected to fail. `TestATimedTreeKeepsHowItsSpansLie` in `internal/model/regen` checks random trees, and every test there runs with timed trees and with dealt ones. No test shows small causes and the false wait.
