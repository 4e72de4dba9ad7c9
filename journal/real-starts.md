# Real starts for the slowest trees

**The problem.** Regenerated timing missed its gates in some runs ([H6](bugs/H6-timing-gates.md)). On messy with seed 91114, the critical path of the slowest 1% was 0.229 off, against a gate of 0.05.
Cells, grades and stands each keep something about a span's time, and a search then looks for trees that fit. Each repair had moved the misses elsewhere.

Printing the slowest real and regenerated trees of that run showed two calls to another region that run side by side, take about 104 ms each, and end within a few milliseconds of each other.
Nearly all of the miss was in one of the two. Which is critical turns on differences near the width of a bucket, and on a parent that a skewed clock cuts short. No count keeps that.

## Options

| Option | Result |
|---|---|
| More rules in the search | Not tried again. [The bug's file](bugs/H6-timing-gates.md) has six earlier rounds |
| A start for every span | A probe in the review took 8.7 bits a span against 6.5, which is 8.6 MB more for a reference minute. It also missed the gate on spans after the root, at 9.0 points on messy |
| Starts for the slowest 2% of trees, and all of a small window | Two rules, and a cliff where a window stops being small |
| Starts for the slowest trees, up to 2,097,152 spans a window | **Chosen.** It is one rule, its cost is bounded, and a small window is the case in which all fit |

Timed trees have blocks of their own. Their times replace the cells, which a reader counts from them, and they have no grades or stands. So they do not depend on anything that the other trees keep.
A shard cannot know the region's cutoff. It logs the times of its own slowest trees, with a margin of a half, and the slot's owner chooses from all shards' counts.

## Rounding

The probe rounded each gap down from its parent's start. Errors then add up towards the end, which is where the critical path begins and where a span is judged against its root.
So children are laid out backwards from their parent's end. Each distance is taken from where the previous sibling was really put, so errors do not add up.

For each span the encoder works out the range of ends that keep everything that matters, and takes the roundest distance from any of five points. A demand is one line, and costs bits only where it binds.
In 2,000 random trees, none of 62,000 relations between spans came out wrong.

## Cut trees

With real starts alone, fresh seeds of small messy runs were 4.7 and 4.9 points off on spans after the root. The spans that were missing came late, from hosts whose clocks are a few milliseconds ahead. A stamp is good to 134 ms, so they were put inside their parents.

| Change | Spans after the root, in points: seed 91114 | 55002 | 55003 | 91104 |
|---|---|---|---|---|
| 732badbd | 3.2 | not run | not run | 3.4 to 6.7, by the draw |
| Real starts | 3.4 | 4.9 | 4.7 | 3.4 |
| Timed trees and fragments keep their ends to 76 µs | 2.3 | **6.8** | 1.4 | 1.7 |
| A fragment of one span is timed too | 2.5 | 1.5 | not run | 1.7 |

The 6.8 came from a clock of milliseconds, whose spans tie. Timed spans get the shortest duration of their bucket and dealt ones a random one, so the few dealt fragments all became the slowest.
We first blamed a rule that lengthened a child to keep it outside its parent. Removing that changed nothing, and it stayed out since the layout is simpler without it.

In a large region the parent's tree is mostly not timed, and has no exact end. Giving every tree one would cost 2.8 MB a minute. Instead the shard, which remembers the parent's tree anyway, says whether the fragment ended after it.
That cured the operation that was worst on messy at 150,000 spans/s with seed 77001, at 7.5 points. But another was then 7.3 off, where 732badbd's worst was 5.2.
It has a clock of milliseconds too, and its timed and its dealt spans tie. Giving dealt spans the shortest duration of their bucket as well left the worst at 6.6, and made a hard case of the tests fail, so that was taken back.
The change was to use `d.least[i]` in `dealer.size`.

## Costs

One minute of 30 million spans, as a file, with `fidelity --seed 91208 --shards 6 --no-profiles --size-only`. No service is flagged. Each row adds to the one before.

| Change | Reference, MB | Fleet, MB | Share of the fitter's time | Of the merge's |
|---|---|---|---|---|
| 732badbd | 46.63 | 50.78 | | |
| Timelines | +0.12 | +0.11 | 4.7 to 5.8% | 0.2% |
| Each tree's time, and real starts | +1.34 | +1.28 | 1.8 to 3.1% | 6 to 9%, less the cells and grades that they replace |
| Values by window | +0.08 | +0.16 | 1.2 to 2.0% | Not told apart |
| Exact ends of cut trees, and the time after a last child | +0.01 | +0.07 | Not told apart | Not told apart |

The two parts of the third row landed together. By arithmetic each tree's time is about 0.9 MB of it. Other work added 0.07 MB of names in between, which is left out.
The shares are of `Fitter.Add`, and of `Merger.Add` with `Offer`, in CPU profiles of `BenchmarkModel`. That has 5 million spans, so two fifths are timed, where a full minute has 7%.
We also timed each commit against its parent three times, but the machine was busy and runs of one build differed by up to 70%, so those say nothing.

Small windows pay more, as all their trees are timed. At 30,000 spans/s and without profiles, real starts took the reference from 3.8 to 4.7 MB on the link, fleet from 4.5 to 4.9, and messy from 5.7 to 6.7.

**Roots.** Groups already told roots from fragments, so the sums' mark for roots cost the trees nothing. Flat roots first got a cell of their own everywhere. That made the coarsest models a third larger,
and a full spool passed its bound in a simulation. A service that has given up precision now keeps them in one cell with its other spans, with their exact number.

The classifier tells timed spans from real ones more easily than dealt ones with grades, since a gap under a 64th of a span's duration becomes 0. On fleet it scored 0.91.
Keeping the time after a span's last child brought that to 0.86, for no bytes that showed. It has no gate, and the rest was left.

## What is left

- Trees that are not timed are dealt as before. One hard case of `TestTimingGatesHoldInHardCases` is then 2.8 to 6.0 points off by the seed, as it was on 732badbd, against a gate of 5.
- Timed blocks know which callee each duration had, so the latency of each call could be exact there. The sums do not use that yet, and so timed trees are still split into blocks by duration.
- An old checkpoint's chunks could reach the merge before the leader had read its version, which would have left that window only its counts. A stored chunk's version is now checked as it is read. No test upgrades a region that has a checkpoint.
