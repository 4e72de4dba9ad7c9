# Timing

## The problem

Cells fix each path's durations exactly, but not which went with which. The gates ask that children
lie outside parents and overlap siblings as often as real ones (within 1 point), and that the critical
path blames the right operations (TV 0.03, and 0.05 in the slowest 1%).

All figures use `internal/tools/fidelity`'s measures. Workloads are seed 1 at 30,000 spans/s for a minute unless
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

## Messy in one region

Calls between regions are a third of the critical path, and are easy to get right, so they had diluted the rest. With one
region, messy missed two gates: the critical path's TV was 0.041 on seed 902 at 250,000 spans/s, and overlapping siblings were
1.5 points short. It is now 0.020 and 0.3 (f7b0077), for a quarter more bytes of trees on messy traffic and about 1% more on the reference.

I worked at 20,000 spans/s without attributes, where a trial takes 12 CPU-seconds, with a switch for each flaw of the workload. On
seed 902 no flaws gave 0.019, small skew 0.032, large skew 0.027, late hosts 0.023, and millisecond clocks 0.023. Those
clocks alone cost 1.04 points of overlap. So there were several causes, and the steps below add up. Only the last state was committed.

| Step, all flaws | Seed 902 | 212 | 7 | Bytes of trees, 902 |
|---|---|---|---|---|
| before | 0.041 | 0.039 | | 1.04 MB |
| fair samples of families, and instants (below) | 0.039 | 0.037 | 0.030 | 1.04 |
| skewed calls are dealt as if inside, then moved until the hidden share is right | 0.033 | 0.033 | 0.026 | 1.07 |
| a call that is wholly cut off has a path of its own | 0.028 | 0.029 | 0.023 | 1.17 |
| and one that loses a quarter, by the side that it loses | 0.025 | 0.030 | 0.020 | 1.27 |
| idle shares | 0.024 | 0.027 | 0.020 | 1.27 |
| the final state without the hidden share | 0.028 | 0.030 | 0.023 | |

**Being outside is not being asynchronous.** A server that a 2 ms skew put partly outside its client was not waited for, so repair
traded its client's card freely, and a quick client got a slow server. A path whose strays are only children that would fit is now marked skewed.

**Keep the result, not the cause.** I first meant to estimate each host's offset. But the attribute dealer gives out hosts without regard to timing, and the gate
depends only on the part of a span that lies within all its ancestors. So each octave keeps the mean share that is hidden,
and spans trade places, then move within them, until it holds. That replaced the seven classes of drift, and assumes nothing about clocks.

**Dealing has no foresight.** That alone made large skew worse (0.027 to 0.030), and eight times the search reached only 0.025. A host that is
seconds ahead is after its caller *and* before its callees. In a small block, the first place went to one tree and the second to
another, which hid two subtrees in place of one. Giving the hidden subtree its own paths keeps them together: 0.017.

**Idle shares.** In one fan-out of four calls the parent had 40% too much time of its own.
Two long cards in one family hide each other, and repair looks only for overruns. A cell whose children may be parallel now keeps its idle share,
for 0.5% more bytes, and cards are traded until it holds.

### Millisecond clocks

Such a clock makes an instant of a short call, and an instant sorts before the calls that it ran beside, so it seemed to be a stage
of its own. That chance was then dealt to ordinary calls. Millisecond clocks alone, overlapping siblings, in points:

| | A tenth of the hosts | All hosts |
|---|---|---|
| before | -1.04 | |
| families that were sampled for a rare path no longer count for common ones | -1.05 | |
| the last of a run of like calls has its own junction | -1.15 | |
| families with an instant weigh 1/64 | +0.36 | -0.06 |
| the same, but instants never overlap | -0.07 | -5.9 |

The first two were wrong guesses here. They stayed, as they helped a little with all flaws on (-1.14 to -0.81). A path of their own for instants failed:
-0.8 with all flaws, and -7.1 if all hosts have such clocks. The weights left a bias of up to +0.9 over 18 more seeds, because real instants come
together in one family and ours are spread out. Now an instant overlaps only where instants are common (3661b04); the worst of those seeds went to +0.35.

### When every clock counts milliseconds

That left overlap 1.2 to 1.7 points short if all hosts had such clocks. The trials below are at 10,000 spans/s, with the workload's share of
such hosts set to 1. I split the count into instants, their siblings, and families with no instant.

| Tried, and not committed by itself | Result, in points |
|---|---|
| weigh each pair of siblings, not the family, and let no instant break a stage | -0.1 on one seed, but -2.3 on another, and +2.9 on astronomy-shop with its times cut to milliseconds |
| no weights: learn the stages as they appear, and make every drawn link a real overlap | -4.4 to -6.8, and the critical path got worse (0.040) |
| the first, with a path for instants that lie strictly within a sibling | -3.8 to -6.1 |

The last should have been exact for instants, and was not. **The measure was wrong.** It sorted siblings by start alone, so an instant that starts in
the same tick as a longer sibling overlapped it only if the input listed it second. The generator lists spans by their true start, which
no model can know. The earlier rule, that an instant overlaps where instants are common, had been fitted to that accident. Now ties
sort by end (64b2347), so two siblings overlap if each starts before the other ends. The gate is the same. The real share fell from 43.4% to 36.4%
on one seed, and the old code turned out to be further off than I had thought, the other way.

| By the corrected measure | Messy, seed 902 | Messy, seed 7 | astronomy-shop in milliseconds | Bytes of trees, reference at 100,000 spans/s |
|---|---|---|---|---|
| before | **+5.73** | **+3.89** | **+3.25** | 2.1 MB |
| pairs, and a path for instants within a sibling | +0.14 | -0.06 | -0.67 | 2.1 MB |
| and a path for all other instant leaves (0db0a67) | -0.08 | +0.14 | -0.60 | 2.3 MB |

The second step is for a loop of 50 µs calls beside a long one, which was still 2.4 points short: the rare turn that a tick falls in always overlaps, but its card went to any turn. Guessing that
an instant ran beside whatever starts in its tick overshot there (+1.6), and on the workload (+1.2). Paths are free in the format, and the mark for
"within a sibling" is a gap and tie that such a span has no use for, so no format changed. With a tenth of the hosts, a model grows by about 1%.
On three larger runs, two of them on fresh seeds, overlap was 0.11 to 0.13 points off.

## Queues and streamed responses

A path kept only the usual bit length of a consumer's wait, and a child that outlasted its parent bound nobody. The scripted cases of
`regen/timing_test.go`, before and after 54223e3:

| Case | Before | After |
|---|---|---|
| A queue that backs up at times: wait, worst percentile | 104% | 3.9% |
| A streamed response behind one proxy: slow spans that end after the root | 100 points | 2.0 |
| The same behind three wrappers | 90 points | 1.2 |

A consumer's cell now has a histogram of waits, in eighths of an octave. Waits for every span that starts after its parent would break
asynchronous siblings that run one after another, so only consumers have them. A path that outlasts its parent says which ancestor waits for it, and its end
passes up as a *tail* that the ancestor's card must hold. A path of its own for spans that end after the root was only reasoned about: it
splits cells, and still puts no span anywhere.

**Consumers that are cut from their producer** started when it ended. Their stamps now have 26 more bits, of 66 µs. Every other key pays
one flag. Messy at 10,000 spans/s went from 100% to 4.0%, and the reference over three regions from 41% to 4.1%.

## Parents with no time of their own

Fleet had 5.4% of children outside their parents, against a real 1.3% (`--rate 4000 --services 200`), and 17 times the repair work gave 5.3%.
Its endpoints spend nearly all their time in one long call, and so do their callers. Every parent is then full, so a trade only passes an overrun
on. And the sum of squares prefers many small overruns, while the gate counts them. Points off, each step on top of the last:

| Step | Outside | Critical path |
|---|---|---|
| before | 4.10 | 0.026 |
| a card's limit is its bucket's real end: round bounds make some buckets narrow | 3.74 | 0.026 |
| subtrees of one shape are sorted by their parents' room, on the way up and down | 2.23 | 0.020 |
| a second repair, whose cost is the square root of the overrun | 1.30 | 0.020 |
| with a toll for each overrun | 1.12 | 0.025 |
| only one child of a full parent sticks out; overlapping siblings go from 0.12 to 0.37 off | 0.91 | 0.025 |
| a call beside a longer one is not sorted: that took a plain fan-out's critical path to 0.092 | 0.98 | 0.025 |

| Tried and dropped | Outside |
|---|---|
| the square root from the start, without sorting | 1.68, and a critical path of 0.031 |
| trading the matching parts of unlike subtrees too | 1.23 against 1.12 |
| a sort that leaves the fewest overruns | 1.11 against 0.91 |
| a second pass over the whole block | no change |

What is left is mostly in blocks of 4 to 64 trees, where few subtrees have one shape. A script of four nested spans with 20 µs of their own went from 15.0 points to 2.1,
which missed the gate of 1. Ten times the search did not help. [Annealing](annealing.md) has since replaced these steps.

Regenerating went from 255,000 to 245,000 spans/s with this and the next section's changes (`BenchmarkTraces`, one run each on a busy machine). A reference minute at 30,000 spans/s stayed at 4.9 MB.

## Real Node programs

Node's SDK rounds a span's start down to a millisecond and keeps its duration. So a handler often ends just after its server span, and starts together with the middleware
before it. On Express and Flask (`test/apps`, 24,000 spans, windows of 5 s):

| | Outside | Overlapping | Slow spans after the root |
|---|---|---|---|
| before | 2.48 | 9.12 | 11.2 |
| sorting as above; a late child keeps its distance, and the siblings that it started with follow it; five captures | 0.01 to 0.03 | 0.08 to 0.59 | 3.6 to 10.2 |
| a cell under a late span counts its spans that end after the top, and the nearest are moved across | 0.16 to 0.35 | 0.02 to 0.78 | 1.5 to 3.3 |

I expected the distance alone to mend the last column. It did not: a full parent's last child ends with it, and so after the root whenever the parent does.
The count rides in the lowest bit of the hidden share, so the edge's log did not grow.

## Slow spans that end after the root

This gate was missed on every workload. We had blamed chance in dealing waits, and fragments. Sorting each missed operation's slow spans by what lay above them showed mostly bias:

- **Like calls lose their order.** A consumer calls one operation twice, the slow call first. One path has both, so ours came in either order, and the quick one then ended late.
- **Skews did not cancel.** Under a host that is seconds behind, a callee is as far ahead. Each had its path's usual distance, so the callee ended after the root half the time.
- **A long consumer goes with a long request.** Ours went with any.

So the model keeps the outcome. A cell counts its spans that end after the top in *tiers* of duration, each half as large as all slower ones together. An operation's slowest 5% may be a cell's
top few or all of it, and no owner sees the whole operation. We reasoned that octaves would leave about 3 points of chance in 100 slow spans, and did not build them. Trees grow by 0 to 1.2%.

Points off at `--services 200`, seed 9101 in one region and 9102 in three. Each step adds to the last:

| Moves that may meet the counts | Reference | Fleet | Messy | Messy, three regions |
|---|---|---|---|---|
| before | 4.7 | 8.5 | 12.0 | 20.4 |
| consumers trade waits; a skewed child takes another distance | 6.6 | 8.0 | 10.5 | 7.2 |
| 17 times the search | 6.6 | 7.7 | 11.1 | 7.2 |
| a repeated call takes another turn among its siblings | 6.7 | 5.1 | 13.5 | 6.5 |
| consumers of one shape trade subtrees; any only child that is well outside may move | 3.9 | 5.5 | 4.7 | 6.5 |
| the slowest tiers first, and families of any width | 3.8 | 4.5 | 4.1 | 6.5 |

Trading waits was the plan, and did nothing: waits are short beside the work. Regenerating took 2% longer, before the last step (`BenchmarkTraces`, one run each on a busy machine).
We also pulled a child that overruns back into its parent, over its siblings. That took fleet's critical path from 0.027 to 0.049, and was dropped.

On fresh seeds, three of eight runs still miss, at 7.3 to 7.8. Six times the search did not help the two that we tried. See [after the root](after-the-root.md) for what did.

## Spans that do not fit their windows

A trace is moved to a time at which each span ends in its own window. If there was none, the first spans in the tree chose the time, at random, and the others were pushed. So a span of a wrong clock, at a guessed distance,
lengthened a wait by 27 s. And a consumer that had to end 25 ms later, in the next window, was pushed by 50 s. Now consumers choose first and guesses last, and the trace lies as near as it can to what does not fit.
One topic's p99 on fleet at 100,000 spans/s went from 222% off to under 4.5%; the order alone had not changed it.

That still pushed a consumer when two of them in one trace wanted different times: 47% off on fleet in three regions (seed 77105). A consumer now takes its producer along, which makes
one span stick out and keeps every wait. That run went to 4.3%, messy in three regions from 11.2% to 4.2%, and the script of consumers that end just past a window from 310% to 1.9%.
At first each span took along all the children that it could. One late call at a guessed place then moved a 9 s server by 7 s, and one operation's slow spans after the root were 53 points off.

A topic's second consumer had no wait at all if it lagged into a later model, as only producers with no consumer had keys. No workload has such a topic; we found it by reading. Every producer now has a key.

## Still open

- Late hosts add 0.003 to 0.007 to the critical path's TV. A client's duration is dealt without regard to its fragment's. An anchor would have to carry a duration, and a block's deal would depend on
  answers that come later, so that a trace id would change its meaning. It was not built.
- If *every* host has a millisecond clock, besides all other flaws, one seed at 10,000 spans/s had a TV just over 0.030 before annealing, unflagged. It was not run again.
- A classifier still tells regenerated spans from real ones by their gaps (AUC 0.6 on the workload, 0.8 on the
  captures), since a path keeps only its mean gap.
