# Timing

## The problem

Cells fix each path's durations exactly, but not which went with which. The gates ask that children
lie outside parents and overlap siblings as often as real ones (within 1 point), and that the critical
path blames the right operations (TV 0.03, and 0.05 in the slowest 1%).

All figures use `internal/fidelity`'s measures. Workloads are seed 1 at 30,000 spans/s for a minute unless
it says otherwise. "Late" messy is with its late hosts' spans fitted after the rest.

## Scale 6, not 5

At scale 5 a duration is within 1.1% only at its bucket's middle. A parent and a child that takes 99% of it
then get equal durations, and no sibling fits. At scale 6 any value in the bucket is within 1.1% of any
other, so the real trace is always a solution. It costs about a bit for each rare duration. I reasoned this
out and did not build the other. Sums are still at scale 5.

## Two methods of dealing

- **A: bottom-up.** Leaves are shuffled; a parent's cards go out in the order of its children's extent.
- **B: A, then repair.** From the top down, a span that its children overrun trades one child's card with
  another span of that cell, if that lessens the squared overruns. Children of equal shape trade whole subtrees.

Both are in 83f91a9, where `regen.Repair = 0` gives A. They read the same model.

| | Outside: real | A | B | Critical path: A | B | Slowest 1%: A | B |
|---|---|---|---|---|---|---|---|
| astronomy-shop | 24.30% | 24.66 | 24.39 | 0.008 | 0.008 | 0.005 | 0.005 |
| hotel-reservation | 9.36% | **12.53** | 9.47 | 0.023 | 0.002 | 0.004 | 0.002 |
| trainticket | 2.94% | 3.15 | 2.98 | 0.014 | 0.008 | 0.020 | 0.020 |
| reference | 3.08% | **4.21** | 3.46 | 0.024 | 0.013 | 0.028 | 0.019 |
| messy | 31.67% | **32.77** | 31.92 | **0.035** | 0.027 | 0.036 | 0.029 |

A misses gates (bold) and B does not, for about a tenth of the time of regenerating. B stayed; the switch
went in 9ee33f5. Five times more repair work moved 3.51% to 3.48%, so what is left is not a matter of search.
No self times are stored: a parent's idle time is whatever its children leave.

## Placement mattered more than dealing

The first version (4747ff0) had exact durations and a repair, and its critical-path TV was still 0.45 on
astronomy-shop and 0.49 on trainticket. I had blamed the dealing. The causes were in placing (8f5b7d8):

- A child that ended 0.3 ms after a 3 s parent was treated as asynchronous, started a quarter of the way
  in, and lost a quarter of its time at each level. Slightly outside now counts as awaited.
- When children did not fit I overlapped them. The least overlap takes a whole sibling off the critical
  path. Now the last one sticks out.
- trainticket has a wrapper and a call that end within 0.01% of each other. Which ends last decides the
  whole path, so a habit now records it, and a tied leaf is dealt in step with its partner.

That gave 0.012 and 0.009.

## Bands

| Blocks (83f91a9) | Bytes a span | Critical path | Slowest 1% | Messy: slowest 1% |
|---|---|---|---|---|
| none but the culprits of the slowest 2% | 0.667 | 0.015 | 0.053 | 0.071 |
| octaves, and culprits of slow trees | 0.722 | 0.014 | 0.037 | 0.052 |
| and eighths of an octave for the slowest 2% | 0.735 | 0.014 | 0.025 | 0.034 |
| and 32nds | 0.740 | 0.013 | 0.019 | 0.028 |
| the same, with no bands for the bulk (9ee33f5) | 0.706 | 0.012 | 0.017 | 0.027 |

The design banded every tree by octave. With repair, that does nothing for ordinary trees. The slowest need
much finer bands, since the slowest 1% is cut out of the middle of a block otherwise.

## Skewed clocks

With 2 ms of skew between hosts, a third of all children are outside their parents, and the critical path
clips them. Messy began at 0.063 (three regions), and at 0.158 with late spans (two regions, 20,000 spans/s).

| Change | Messy | Late messy |
|---|---|---|
| places counted for each octave of a cell; leaves apart | 0.059 | 0.065 |
| the share that a span covers kept by octave, not by path (a timeout covers all, a skewed call half) | 0.041 | 0.049 |
| loops beside other calls; finer slow bands | 0.038 | 0.044 |
| skew dealt so that it cancels along a chain (aca9bc1): a host that looks late has callees that look early | 0.029 | 0.037 |
| how early slightly early spans are, and the last bands | 0.027 | 0.035 |

Late messy still missed the gate: 0.034 on a fresh seed over three regions, and 0.037 at 250,000 spans/s.
Without effect were finer classes of overhang, adding up the drift of all ancestors, moving places across
octaves, and narrow bands for pieces with cut edges. I blamed small skews together with late spans.

## What the miss really was

I switched messy's flaws off one by one, in a copy of the workload without attributes, and added up the blame
by the sort of span. Seed 212, three regions at 10,000 spans/s:

| Flaws | Critical path | Slowest 1% | With stamps |
|---|---|---|---|
| none | 0.019 | 0.019 | 0.019, 0.022 |
| late hosts | 0.022 | 0.018 | |
| 2 ms of skew, and millisecond clocks | 0.025 | 0.024 | |
| the 6% of hosts that are off by seconds or more | **0.030** | **0.053** | 0.022, 0.027 |
| all but late hosts | **0.033** | **0.051** | |
| all | **0.037** | **0.053** | 0.029, 0.027 |

So it was mostly large skew at a region's border. Clients whose server in another region lay wholly outside them
had 3.5% of the real critical path and 0.4% of ours, since a fragment was always put inside its parent.
Neither model can know better alone. Each end of a cut edge now has a *stamp* of its start (42fc619). A
full start time would take about 3 bytes. But a call between regions lasts a tenth of a second, so 5 bits of 134 ms tell
nearly all such calls apart: links grow by 10%, and a model on the link by 1.1% (reference, three regions at
100,000 spans/s, no profiles). At 100,000 spans/s, stamps alone took seed 212 from 0.033 to 0.025, and its slowest 1% from 0.048 to 0.021.

Printing the real and the regenerated children of the worst operations showed three more faults. None needs skew, or costs bytes.

| Fault | Change | Effect |
|---|---|---|
| Two long cards went to parallel calls of one slow tree, and none to another. Repair sees overruns only, and this is none. One root had 53% too much time of its own | each tree of a slow block gets one long card of its culprit (d250f1d) | no flaws, one region: 0.025 to 0.020 |
| A loop runs beside a call, and each turn makes one of two calls. Sorted by path, the first turn was often not the neighbour's | a family's stages keep their real order (c82921c) | seed 7, overlapping siblings: **2.11** points to 0.42 |
| A server that outlives its client's timeout was longer than any card of the client, and so ignored. The timeout went to a quick call | an only child that covers its parent counts (c5d5e7f) | seed 902, one region, slowest 1%: 0.048 to 0.037 |

My first version of the first change gave each tree one of the *longest* cards. That overshot (0.024): real
siblings are slow together at times.

## Still open: messy in one region

Calls between regions are a third of the critical path, and are now easy to get right, so they dilute the
rest. **With one region, messy misses:** 0.041 on seed 902 at 250,000 spans/s, with overlapping siblings 1.5
points short (34ca874). It is 0.039 to 0.041 at a tenth of that rate, so more traffic does not help. On seed 212 it was 0.046
before these changes and is 0.039 now. What is known:

- Two thirds of it is outside the 100 worst operations. Small skew alone gives 0.036 on seed 902, and large skew alone 0.028.
- Late hosts add 0.003 to 0.007. A client's duration is dealt without regard to its fragment's, so the two
  often differ. The dealer would need to know the fragments, or an anchor to carry a duration.
- The shortfall in overlap comes with small skew and millisecond clocks (0.91 points, and 0.02 without).
  In the worst operation, calls that really run together are dealt into separate stages. My guess is that instants on such a clock
  count as opening a stage, and that one chance for each path mixes those hosts with the others.
- Tried and dropped: drift in nanoseconds, added up over all ancestors, in place of seven classes. It
  more than halved the excess blame of clients whose server is outside them, but gained 0.002 at most.

A classifier still tells regenerated spans from real ones by their gaps (AUC 0.6 on the workload, 0.8 on the
captures), since a path keeps only its mean gap.
