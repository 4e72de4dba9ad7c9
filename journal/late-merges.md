# Long merges on two cores: needless flags, and a flood that is not flat

This follows [the third run on separate machines](small-region.md#the-third-run-at-eb4db195). **We found and fixed a cause of its flags. Overload is still not flat.**

## Why four edges flagged their windows

We first guessed that the edge had become slower. The logs of the two runs say otherwise. These are the first whole minutes of one edge:

| | The first run, with no flags | The third |
|---|---|---|
| Commit | 21 to 23 s | 15 to 22 s |
| Cores that the host withheld | 0.02 to 0.04 | 0.13 to 0.17 |
| Cores in the edge's process | 0.81 to 0.90 | 0.98 to 1.07 |
| Cores idle | 0.55 to 0.67 | 0.30 to 0.45 |

So the third run had less to spare, partly through its hosts. But every shard sealed those windows within a second. It had cleared the last merge's backlog each time, and the flags were needless.

The controller keeps costs in seconds of a whole core, and divides them by the share of a core that background work gets. It added up costs by time on the clock, but averaged the share over turns.
Between the two runs, a node that is behind had been given a turn for each core. A merge holds both, each with half the share, and so counted twice in that average.
In a local run the controller gave 8.8 MB/s as the speed of a node that had just got through about 14.

| Change | What it does |
|---|---|
| The share is averaged by time on the clock | The speed is the bytes read for each busy second, however many turns were held |
| A node with a steady load, and no backlog at some time in the last window, is overloaded only at 1.3 times its estimate | An estimate that is a little off costs nothing. A real overload of that size is found one window later |
| The limit is at most a fifth over the speed, if the backlog was long within the last minute | It had reached 26 MB/s between merges, where 14 could be borne. Senders could not fill that, so the limit ended in mid-flood |
| A node that has caught up may double its rate only if it reads for under a fifth of its time | The same |

In the controller's model of such a node (`twoCores` in `internal/edge/shard`), detail used to go at 90% of the capacity, and now stays at 95%. The highest second of a flood fell from 1.54 times the capacity to under 1.3.
We did not measure the four apart, and we did not make the needless flags appear in local processes. So only the model shows that they are gone.

Two first tries were wrong. A limit at most 8% over the speed took only 0.94 of the model's capacity. And the margin of 1.3, given to a rising load too, let a flood in unlimited for longer: that is the second run below.

## The flood

Four 2-core edges took 300,000 spans/s of the reference workload, and then 1.2 million from senders that give up. A real-time process took half of each core, in turns of 1 ms, to stand for slower machines and their tunnels.
Each row is one run. The rest of the machine had a load of 200 to 700 and was short of memory late in the last two, so the rows cannot be ranked.

| Build | Thousands of spans a second, by minute | Longest commit |
|---|---|---|
| Before | 1,027, 977, 543, 476, 575 | 73 s |
| The four changes, with the margin for any load | 1,127, 853, 573, 398, 231, 157 | 91 s; data was 240 s old, and counts were exact |
| With the margin only for a steady load, and merges at the usual priority. The steady load cost 0.63 cores, against 0.45 | 564, 394, 218, 237, 142 | 124 s; we stopped it |

![The first of those runs](late-merges.svg)

- **The first minute is not wrong by what can be known then.** With no refusals these edges bear nearly a million spans a second. It is the refusals that make spans dearer, by breaking traces into fragments.
- **Refusing takes much of the cores.** In one stretch an edge did no background work and took under a quarter of the flood, and still used 0.35 to 0.5 of the one core that it had. About 2,000 requests a second were refused in the region, and each is still read.
- **The merge doubles.** Models reach the link's budget, so each slot is read again and its trees are coarsened. Merges took 33 to 67 s, against 10, with both turns held for most of that.
- **The controller sees a merge's cost only as far as it holds up the shard.** With two turns the shard reads beside it, so the limit falls a minute late.
- **The leader was no hot spot here.** It took at most an eighth more CPU than any other in the first run's flood, so we gave it no fewer partitions.

We guessed that the merge starves at its low priority, and gave it the usual one in an overload ([patch](late-merges.usual-weight.patch), against d6cbb141). A turn had 0.15 to 0.3 of a core with it, and 0.15 to 0.25 without. We left it out.

With the changes as they were kept, we repeated [the flood of one edge](level-goodput.md#where-it-stands) for six minutes: four times the spans and profiles, from a steady 200,000 spans/s and 65% of its core.
It took **372, 314, 266, 214, 143 and 140 thousand** a second, and data was **197 s** old. Counts were exact. The earlier run began at 339 thousand, never fell under 170, and had data 171 s old.
So this one is worse, and so were the later rows of the table. Under a limit the changes can only lower the rate, so we do not think that they are the cause. But we did not run the two builds alternately.

We would next refuse a request before its body is sent, by HTTP/2's flow control. Then we would coarsen in a slot's first pass if the last model needed it.

## Memory

At 75,000 spans/s an edge had 1.1 GB live and 2.4 GB resident. The largest parts were recent frames (156 MB), chunks and slices from peers (141) and traces being gathered (90). The budget's accounts explained 520 MB.
So most of what is resident is room for the collector. We changed nothing, and dictionaries are still outside the budget.
