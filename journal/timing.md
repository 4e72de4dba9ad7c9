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

**Late messy still misses the gate of 0.03.** On a fresh seed over three regions it was 0.034, and at 250,000 spans/s 0.037, so it is bias and not noise:
deep services get too little blame. Without effect were finer classes of overhang, adding up the drift of
all ancestors, moving places across octaves, and narrow bands for pieces with cut edges. The next thing to
try is a start time on each end of a cut edge, at about 3 bytes an end.

A classifier still tells regenerated spans from real ones by their gaps (AUC 0.6 on the workload, 0.8 on the
captures), since a path keeps only its mean gap.
