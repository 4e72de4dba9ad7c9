# H6: regenerated timing misses its gates

It was also reported as V15, S11, S18, F35 and F37.

**Status:** open for some seeds' spans after the root in large windows, for small causes and for the false wait.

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

## Large windows

The figures of this section were measured on b28d206d.

In a larger window the quicker trees were still dealt. Messy's 77001 missed at 7.3 points, and fleet's 77002 missed the gate on waits at 13.2%. Grades and stands were about to leave the format, so the fix had to hold without them.

We saved the models and a digest of the real traces, so that a trial only regenerates. For each worst operation we printed the chain of ancestors of every slow span, real and regenerated, with whether each was timed, dealt or in a fragment.
That showed a cause within a minute each time. The misses were not chance, as we had half believed.

| What the chains showed | The fact that was lost | Change | Effect, without grades |
|---|---|---|---|
| A topic's waits were right in all trees, and wrong in those without one service | Which tree had which wait. A cell is shared by many shapes | A cell lists its waits in the order of its trees, and they are traded only within a shape | Fleet 77002: 33% in that draw, then 4.2% |
| Of spans that all took 1 ms by a coarse clock, the dealt ones were always the slowest | That they were equal. Timed spans got their bucket's shortest duration, and dealt ones a random one | Both get the shortest | Two operations at 6.9 and 6.8 points fell below 2 |
| A callee beyond two cuts ended 70 ms after the root | A client's end was kept to 134 ms | The stamps of clients and servers are exact to 66 µs. A timed span moves by at most 1 ms, not 100 | Messy 77001: 6.7 to 4.0 points. Links grow by about 7% |
| Roots of 60 ms had calls of 600 ms | None. Each overrun cost one toll, so the search gathered all that it could not place in a few trees | The toll rises with the overrun's share of the parent. An overrun starts early rather than ending late | Fleet 77002: 6.9 points; 5.4 with early starts; 2.8 with the toll too |
| A fragment hung under a client with another tree's duration, and skews of seconds did not cancel | The durations of a cut piece, and a far skew, which was kept to an octave | Such trees are timed, however quick | Messy 52001, 52002 and 51001: 5.4, 10.2 and 3.5 points, then 4.0, 3.2 and 2.2 |
| Skewed calls could not reach the count of spans after the root without changing their place | None | They may change it | 52001: 4.0 to 2.3, and no change in the other two. The share outside their parents did not move |

Timing those trees costs messy 2.7 to 3.2 MB at 150,000 spans/s, which is 11 to 14% of its model. A region with good clocks and whole traces has hardly any such trees.
The list of waits took about as many bytes as the stands had spent on them.

**What failed.** Before we timed the cut and skewed trees, we repaired their guesses one by one: a skew was undone across an exact stamp, and a consumer whose clock is behind was made to end late.
Each cured its seed, and then two of the next two seeds of messy missed, at 5.4 and 10.2. Letting a skewed consumer move to the far side of its producer put one topic's waits 195% off.
A toll that rose in proportion to the overrun, and not with its square, left 1.02% of children outside in a hard case whose gate is 1%.

With all of it, `tracefold fidelity` passes on the two runs, at 2.4 points and 4.2%, and on two seeds of messy that no change had seen, at 4.3 and 2.8 points. The measure is still the worst of hundreds of operations, so the margin is modest.

With the fixes of 1672ed94 beside these, messy's 77001 is 4.31 points off, fleet's 77002 has waits within 4.23%, and messy's fresh 53301 is 2.59 points off. Eight more fresh runs of over two million spans a window passed; [the manual](../../docs/reference/fidelity.md#results) has them.
[H25](H25-aims-miss-a-timing-gate.md), [F35](F35-fragments-end-after-the-root.md) and [F37](F37-two-messy-seeds.md) were later misses of the same gate.

## What is left

**Spans after the root.** Two of twelve further runs missed that gate, at 6.08 and 5.74 points. On the first, 1672ed94 has 2.94, so there shared values made it worse. [Five fixes failed](../shared-values.md#aims-can-still-cost-a-timing-gate).
With [more work for small blocks](../regeneration-after-traits.md#aims-in-small-blocks) the two have 4.91 and 5.60, which may be no more than other draws.

**Small causes.** A model keeps a value's latency only if it stands out, or if its trees carry it. The p99 of 100 spans is one of their two slowest, so keeping it for every value means keeping which span had which value.
[Lowering the bar](../attributes.md#how-small-a-cause-can-be) was tried: it cost 9% more bytes of counts, and the small misses stayed level, at 44 before and 47 after.

**The false wait.** A span whose clock is hours off counts at its arrival, so the time from its producer's end is not known to anyone. Marking such a wait was not tried.

**Tests.** `kept_test.go` in `internal/model/regen` has a small case for each lost fact, and `TestWorkloadsMeetTheirTimingGates` in `test/cases` has the long runs. Every test in `regen` runs with timed trees and with dealt ones.
Its run of reference with seed 70211 and `TestASmallTenantKeepsItsP99` are expected to fail. No test shows the false wait.
