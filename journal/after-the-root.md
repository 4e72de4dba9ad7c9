# Slow spans that end after the root

## The problem

With [counts by tier](timing.md#slow-spans-that-end-after-the-root), four of six runs on fresh seeds still missed the gate of 5 points, by 5.8 to 7.8, and messy in three regions by 17.
We sorted the worst operations' spans by what lay above them, real against regenerated, and then listed the tiers that the search had left unmet. There were six causes.

The measure is a maximum over a hundred operations, and too noisy to tune on. So we used the root mean square of the error over all operations with 15 to 400 slow spans, scaled to 100 spans.

| Cause | Lacking | Change | Effect |
|---|---|---|---|
| Children overran their parents | search | [annealing](annealing.md) | fleet, seed 77102: 9.1 points to 3.0 |
| One tree cannot suit all its spans, and all tiers weighed alike | search | tiers among an operation's slowest 12% weigh 33 times the others | incident, seed 77103: rms 0.81 to 0.66 |
| Only waits and like consumers could be traded | search | any trade of cards that makes no misfit, with some heat | rms 0.90 to 0.59; messy's uncut trees 1.51 to 1.17 |
| A skew of -2.3 s read as +2 s, as stamps went round in 4.3 s. A fragment too long for its dealt parent ended after it | a fact | stamps of ends, on a dial of 137 s; skews cancel across a cut | messy in three regions, seed 77106: 20.7 points to 7.2; rms of cut trees 1.83 to 1.03 |
| The top's own children had no tiers, only places by octave | a fact | they have tiers, which deal their places | Node and Python: 2.7 to 7.6 points over six seeds, then 0.7 to 2.0; a script: 43 to 0 |
| A busy entry's slow trees have a group to themselves, whose slowest 12% is far too few | search | long spans of a block of like trees are slow too | messy in three regions, seed 305: 7.0 to 4.6 |

Stamps have 5 more bits, which made messy's models 0.5% larger. Tiers of an eighth, not a half, of the spans above add 0.2% to trees, and took the rms of a long search from 0.57 to 0.51.
An operation's slow tiers are also summed over a block, so that what one cell cannot meet is made up in another: messy's uncut trees went from 1.01 to 0.91.

## What went wrong on the way

- Timing a family again after a trade undid what kept a late child beside its siblings. No workload showed it. The real Node programs did, at 3.7 points of overlap.
- Repair does not bind a skewed call once it has its place, so a trade could leave it longer than its caller. A script's critical path went from 0.019 to 0.031.
- Keeping moves that only bring a span nearer, timing a family again without any trade, and a cost that is linear in a tier's error did nothing. Ten times the work did next to nothing.

## The measure

It took the slowest 5% by sorting, so among equal durations the order of the input decided. With millisecond clocks, the same real spans in two orders could differ by up to 100 points. Equal durations now count in part. The limit is the same.

The gate asks for more than the right distribution. On messy in three regions (seed 305), the next minute's real traces are 20.6 points from this minute's, and the same traces with their durations moved within a bucket are 2.3 off.

## Still open

- **Cut trees.** Neither piece knows when the other's top ends, so their spans fall on either side by chance: an rms of 0.7 on messy. The counts would have to be of the joined trace, which no region sees.
- A slow span under a host that is seconds off needs that skew, and its callees the opposite one. No move changes both at once.
- In a very wide tree one trade costs so much that the search ends early.
- Servers whose callers timed out are slid to meet the counts, by up to a second, and the caller is then blamed for that time. On fleet (seed 91102) the slowest 1% of critical paths has a TV of 0.060; it was 0.080 before all this.
  Forbidding the slide gave 0.031, but took this gate from 2.9 points to 15.5, and allowing an eighth of the caller's time gave 0.032 and 11.7. Neither was committed. The example that we read
  had an overrun that repair had left, so the slide seems to hide those.

So 5 of 20 runs on fresh seeds still miss, by up to 3.3 points, and fleet most often. Two of its seeds went from 10.0 and 8.9 points to 2.9 and 7.1. [The docs](../docs/reference/fidelity.md#results) have the runs.
