# Fitting children to parents by annealing

## The problem

Fleet had 0.9 to 1.04 points too many children outside their parents, against a gate of 1. In a small run its critical path's TV was 0.037, against 0.03, and the spans that stuck out put slow spans after their root.
We had thought that the model lacked a fact. But 87% of the overruns were in blocks of 4 to 255 trees, and printing a few showed puzzles that a person solves at a glance.
The [greedy repair](timing.md#parents-with-no-time-of-their-own) went from the top down and never came back, so it could not move a long call together with all the spans above it.

Figures are of fleet in three regions (`--seed 9202 --rate 5000 --services 200 --regions 3`) unless they say otherwise. Times are CPU seconds to regenerate and count it without attributes, on a busy machine.

## One search over a whole block

A trade swaps two cards of a cell, takes along the matching descendants that need it, and goes on up while the longer card overruns its parent. Only misfits start trades.

| Cost of an overrun | Outside, points | Critical path | Slow spans after the root, worst | Seconds |
|---|---|---|---|---|
| before | 1.04 | 0.037 | 5.5 | 3.0 |
| the root of its share of the span, and a toll | 0.42 | 0.054 | 15.6 | 5.0 |
| its share of the parent | 0.55 | 0.040 | 11.9 | 5.0 |
| its square | 1.62 | 0.039 | 3.3 | 5.2 |
| **its time, and a toll** | 0.68 | 0.038 | 2.1 | 4.9 |

The gate counts overruns, so a concave cost wins it, by gathering the error in a few huge ones. Those are the ones that mislead.

**The critical path was another fault.** One server had 11 times its real share. Its parallel calls' long cards hid behind each other in other trees, and the old `fill` could not move them,
as they were deep chains of unlike shapes. With a cell's surplus of idle time in the same cost, the TV fell to 0.023. That also made the spreading of culprits needless.

| Step | Outside | Seconds |
|---|---|---|
| with idle time in the cost | 1.07 | 4.3 |
| the best of four partners, by a first-order guess | 0.87 | 4.9 |
| a misfit that takes a longer card mostly leaves its children alone | 0.78 | 5.2 |
| a toll three and then ten times as high, and twice the heat | 0.45 | 4.6 |
| **a toll that rises as it cools** | 0.37 | 4.9 |

The script of spans with 20 µs of their own went from 2.1 points to 0.6. On the reference, only idle spans whose cell would be nearer to the truth without them now start trades, which saves 30% of the search.
Where children still do not fit, the first now starts early if it alone then sticks out. That halved the surplus of slow spans after the root, and took overlapping siblings from 0.15 points off to 0.02.

## Tried and dropped

| | Result |
|---|---|
| the old repair first | 0.69 against 0.68 |
| annealing each level on the way up, before the whole | 0.40 against 0.44, for more code |
| not following a trade upwards | 1.32 against 1.07 |
| six to ten times the work | 0.32 against 0.68, in four times the time |
| four times the work for slow trees | no change in the worst operation, and 40% more time |
| stopping sooner as the misfits get fewer | no time saved: what is left cannot be mended |
| one weight for each tree in dealing its leaves, as real requests have | no clear change |

## The cost

Nothing at the edge, and no bytes. Regenerating without attributes takes 1.5 to 1.9 times the CPU, with [the search for spans after the root](after-the-root.md). A block's search is capped at 30 million steps for each of the two.
