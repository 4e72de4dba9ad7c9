# Commits that outlast restarts

## The problem

With an edge restarting every 3 s, a region of 83 edges on b28d206d committed nothing for five minutes. We had two suspects. A commit waits for all 256 partitions, and any change of the region's state ended its attempt.
The design that we set out to build dealt with the first: give each partition its own position in the log, and 30 s after a seal commit those that are ready.

**We did not build it.** The wait for partitions was not the cause, and leaving them out cannot make any span show sooner in the worst case.

## Finding the cause

The simulation had never shown this, because a merge took no time in it. It can now give each slot a time (`node.Env.Merged`).

These runs have 24 edges, a grace of 20 s, and merges of 12 s, which is about what one takes at full load. The edges lose power in turn, one every 3 s for 1 s, for five minutes, voters and leader too.
A replay takes 10 s. To see the most that late partitions could gain, we also made replays take no time at all: then no partition is ever late.
The figures are the seconds from each seal to the center, for the five windows that were sealed during the restarts. A calm window takes 12. Each is one run of [the same seed](commits-through-restarts.patch), and every run's counts were exact.

| | Replays of 10 s | Replays of no time |
|---|---|---|
| Any change of the state ends the attempt (0ab53f81) | 88, 144, 179, 147, 99 | 88, 126, 176, 128, 80 |
| The attempt outlasts checkpoints that stand in | 37, 44, 32, 40, 51 | 17, 17, 46, 17, 17 |
| The same, and the leader is never killed | 36, 32, 36, 32, 32 | |
| All of this entry's changes, and any edge is killed each time | 49, 40, 47, 47, 35 | |

Checkpoints had already made each shard's work outlast its node. But a checkpoint stands in by a write of the state, and that ended the attempt.
So a commit came only once every edge had restarted, and no assignment was left to change: 72 s and a merge with 24 edges, and 250 s and a merge with 83. That matches the five minutes.

## The options

| | Commit without late partitions | **An attempt that outlasts restarts** |
|---|---|---|
| A restart every 3 s, in a merge of 12 s | Each one loses chunks that the attempt names, so it needs checkpoints and the other design as well | Goes on |
| With both, if it waited for no replay at all | The window shows about 20 s sooner, marked, and lacks some partitions | |
| The late partitions' spans | Show with the next window, at 140 s and a merge | Show at 80 s, a replay and a merge, unmarked |
| No edge lives through a replay | Windows are committed without those partitions, whose replay grows by a minute each time | Nothing is committed, and the replay stays one window long |
| What must change | The replay position, and all that takes it for one: what a commit took, coverage, retained segments, the life of fingerprints, digests, idle windows, and a new mark | When an attempt ends, and where a chunk is read from. No record means anything new |

Data age is that of the oldest span, so late partitions make it worse whenever a replay takes under a minute. They also mark the window, and one death is meant to flag nothing.
Their one real gain is a partial answer while some replay cannot finish.

A cheap form would be to treat a late shard as one that skipped all its ranges, which are then read again. We did not build that either. The shard would start again at each commit, so one that reads under 1.33 times the load would never be on time.

## What was built

`test/models/commit.pml` got its rules first.

1. **An attempt ends only if the work that it names changes.** Any other change of the state still ends it, so a new field is safe by default.
2. **A merging edge turns to the checkpoint** when a shard refuses, or once the checkpoint stands in. The leader does the same for a shard's result.
3. **The commit's assignments follow from the state that it replaces,** and the write is tried again if only a checkpoint has come between. The obvious way, to write what the attempt began with, is wrong:
   an edge that was only cut off would get its assignment back and start it again under the same id, and two runs' chunks would mix. The model shows that only with a third span (`-DMORE=1`).
4. **A failed edge's slots go to others at once,** and an edge that has restarted gets slots again. Before, they waited for all other slots of the round, and a long attempt ran out of edges.
5. **A new leader asks which slots each edge has merged or fetched.** With 24 edges the leader lives for 36 s on average.
6. **Checkpoints begin at the seal** while each commit needs one.

We measured these together, not singly. `TestAMergeOutlastsEdgesThatRestartDuringIt` fails without the first alone.

## One death

Most deaths come alone, and we found that the region did more work around one than for it. Two regions of five edges ran side by side, each with 100,000 spans/s of 840 services.
The leader was killed 5 s before a seal, and came back after the commit. One region made no checkpoints, and moved no partitions while the edge was away.

| The edges' CPU-seconds | The minute before | The minute of the death | The next | The one after |
|---|---|---|---|---|
| Checkpoints, and evening out | 66 | 77 | 63 | 57 |
| Neither | 66 | 66 | 60 | 56 |

That is one run on a machine that was busy, and short of memory near its end, and it does not tell the two causes apart. The checkpoints had 495 MB, or 82 bytes a span, and go to three disks.
On separate machines, [one edge took 16 s to store 327 MB](where-the-time-goes.md). So:

- **A checkpoint of over 16 MiB waits for a second death.** If that comes, it costs a replay and perhaps a merge that the checkpoint would have saved, once in a series of restarts.
- **Evening out waits one commit while an edge is down.** From five edges to four and back it starts every shard again, twice, with cold dictionaries. Two edges now keep 1.5 shares for one more window.
  [D15](bugs/D15-kills-in-turn.md) had found the two about equal, but left out that a shard which stays has read half of the next window already.

With both, and the leader gone for good, that window's data was 96 s old, against 87 to 91 for its neighbours, and nothing was flagged. Neither has been timed at full load.

## Real processes

`test/cases/region/restart_every_three_seconds.py` kills the edges in turn, with default windows, on a machine that others used too.

| Edges | Spans a second | The machine's load, on 26 cores | Seconds from each seal to the center, during the restarts | Counts |
|---|---|---|---|---|
| 24 | 20,000 | 20 to 80 | 4, 6, 8, 19, 6, with no mark and no loss of rate | Exact |
| 24, with all of this entry's changes | 20,000 | 60 to 110 | 6, 8, 11, 13, 5, likewise | Exact |
| 24, at 0ab53f81 | 20,000 | 45 to 80 | 8, 9, 9, 6, 10, likewise | Exact |
| 14 | 50,000 | 50 to **208** | 26, 64, 87, **183**, and push-back afterwards | Exact |
| 16, with the fix of D440. Up to 24 checkpoints stood in | 40,000 | 200 to **690** | **82, 65**, 39, and 2 s of push-back | Exact |

So at a light load the old code passes too, since its merge of about a second fits between two restarts. Only the simulation shows the gain.

## On separate machines

With all of the above, a rolling restart of 83 small edges at 1.5 million spans/s still stopped the commits, and for good. Its merges took 37 to 54 s, and each leader [ran out of memory](bugs/D440-leaders-drown-in-checkpoints.md) on the checkpoints that stood in.
We had given the simulation's merges a time, but its checkpoints had no size.

The merge had also begun only 142 s after the seal. A replay took about a minute, and twice an edge was stopped before the checkpoint of its replay was stored, as we read the logs.
The two halves of a split replay, with one partition and with two, mostly finished in the same second. So they waited for the writers, and not for their own cores. A region of over 48 edges now gives a replay to one edge, which in a rolling restart is one that has just returned.
That has not been timed. Such a region will still be minutes behind after a restart every 3 s.

[Later runs](lapsed-leases.md) showed that the region mostly waited for one busy voter, and that its leases were lost before the restarts.

## What stands in the way

In the run of 14 edges, each lived for 42 s, and a replay took about as long, since its threads got little of the cores. **If no edge lives through a replay, nothing is committed until the restarts end.** That is what is left of D15.

| Would help | Why it was not built |
|---|---|
| An edge with two replays finishes one before the other, and repeated losses split partitions further | It halves the life that is needed, by arithmetic. The simulation's shards read at one speed whatever their share, and the machine was too busy to measure it |
| Checkpoints within a window | They need the traces that are still being gathered, which are 13 s of spans with their dictionaries, or else cut those trees. Each would cost a seal, and three copies of its chunks |

## Not built: beginning a merge at the last plan

A slot is merged at full detail to learn what each service would cost. If the plan then coarsens it, its chunks are read and counted again.
We timed both steps on 10 s of the reference workload, in one shard's chunks, three times each on a busy machine.

| The plan's budget | The first step, ns a span | The second |
|---|---|---|
| None | 1,360 to 1,560 | 12 to 22 |
| 70% of the model's trees and values | 1,510 to 1,550 | 940 to 1,130 |
| 20% | 1,420 to 1,740 | 790 to 820 |

So a window that is coarsened that far takes 45 to 75% longer to merge. To begin at the last plan would save about that. But the costs of the finer levels come from counting at those levels, so the plan could never see that there is room again.
It would need an estimate of them, or a full count every few windows, and would flag windows that had room meanwhile. A flood now gives [smaller models](../docs/internals/region.md#overload), which leaves regions with a slow link or over 1.5 million spans/s.
