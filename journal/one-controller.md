# One controller, and what an overload gives up

This follows [flat overload](flat-overload.md) and [a window on disk](window-on-disk.md). Unless it says otherwise, each run had three edges of one core and 2 GiB, pinned on a shared AMD EPYC VM, with their files in memory.
They took the reference workload with 1,260 services, and then four times as many spans from senders that retry. Each figure is from one run. Other work changed the cost of a span between runs, so small differences mean nothing.

## The problem

Three controllers set a region's rate: one from the backlog, with 16 constants, one from memory, and one from the disk for fingerprints.
At a steady 300,000 spans/s every service was flagged. The flood then took 480,000 and 250,000 a second, a commit took 68 s, and 1,223 of 1,261 services lost their trees too.

## The controller

With windows on disk, the limit from memory could go. The one from the disks is a token bucket with a fixed rate, and stays. That leaves one loop with feedback.

Its rule hardly changed: take what the node can do, a little less with a backlog, and much less with one that would make data three minutes old. What was hard is to know what a node can do.

| The speed is | Thousands of spans a second, by minute of the flood | What was wrong |
|---|---|---|
| The bytes read in the last minute, for each second of work | 483, 301, 139 | Mostly not the controller: see the fragments below |
| The same, with fragments' keys bounded, from a cold start | 694, 423, 216, 236 | No merge had been measured, so the first window had 46 million spans. Its merge filled the next minute, and the speed then seemed to be nearly nothing |
| The same, with a usual cost for a merge that is not yet measured, from a warm start | 478, 392, 226 | A minute by the clock holds two merges or none |
| **The cost of reading a byte, plus that of the last two merges for each byte of their own windows** | 568, 413, 363, 298, 318 | It no longer swings, but a span gets dearer as retries age. Shared values replaced traits just before this run |

Costs are kept in seconds of a whole core, and divided by the share of a core that background work gets now. A dip in that share counts only under a limit or in a surge.
Before that rule, a busy host made a region give up values after a death, though it had room.

Starting a limit sooner had its own faults. Each was mended, and has a test:

| Fault | Mend |
|---|---|
| A region that had read only probes took nothing for a window after its first large cut (`TestTwiceTheLoadThatARegionCanCarry`) | Such a speed is not trusted, and waits for a disk no longer scale with the core's share. Both changed at once, so we do not know which it was |
| A node refused a light load 5 s after it restarted, on a starved machine | Only a surge starts a limit before 15 s of work |
| At 85% of their cores, edges shed for 12 s after one merge in three | What comes is judged over half a minute, as well as the last 5 s |
| After minutes without a core, the limit rose slowly | A node that keeps up may take twice what comes |

We tried and dropped these:

| Idea | Outcome |
|---|---|
| Credit a node with 15% more speed as soon as it sheds | The first minute took 1.3 times the capacity in the controller's own test. To shed at half the backlog that starts a limit does as well without a guess |
| Measure over the last 60 cuts that were read, not the last 60 s | `TestLongMergesDoNotMakeTheLimitSwing` fell to 87% |
| Aim at a backlog of 35 s for three minutes after partitions move ([patch](one-controller.recovery-target.patch)) | No gain in [D15](bugs/D15-kills-in-turn.md)'s test, whose backlog was 42 s already |

## What goes first

**Values of busy services.** A service is busy once it has had the mean number of spans, which about 350 of 1,260 reach. So each keeps a sample of its first spans, and no light one loses anything.

**Keys of fragments.** Our measurements of release 732badbd had found that broken traces cost at most a fifth more CPU, and we believed that they did not matter. At a region's size they do, because of the link.
A request has the spans of one service. When three in four are refused, nearly every visit to a service is a fragment. `BenchmarkFloodedWindow` in `internal/model` makes such a window of 18 million spans:

| Offered, as a multiple of what is taken | Model, without profiles | Merge, CPU-s |
|---|---|---|
| 1 | 30 MB | 17 |
| 2, without busy services' values | 116 MB | 27 |
| 4, likewise | 156 MB, of which 113 are keys | 29 |
| 4, with keys bounded too, and no shared values or exact times for busy services | 51 MB | 18 |
| 4, with every tree counted flat and no values at all | 4 MB | 3 |

The link allows 75 MB. Past that, the plan coarsens services by size, and every slot is merged a second time. So under overload a window keeps the keys of half a million fragments, and of as many again that are shared out equally.
The shipper then spent 4 to 6 s a minute on looking for their parents, and so set the whole region's rate. The bound is now a quarter of that while requests are refused; what that gains was not measured.
About 800 services were flagged for that. **Their calls across a cut are not counted exactly**, which the design had asked for. The link could not carry them: the keys alone take 45 s of each minute, before any answer.

**Trees do not go.** The design had them go second. But the flat table took the fitter 48 CPU-s for that window, where logging trees and light services' values took 27. With the merge that is 50 against 45.
It also held 150 MB, all of which goes to one slot. Both were timed side by side on a very busy machine. To gain, flat spans would have to be logged by row, as trees are by entry, and counted by the slots' owners.

**Refusals.** They took about a tenth of each core, as senders tried the next node a second later. In a flood an answer is now held for 4 s, just under a Collector's timeout.
By itself that cut attempts from 4,700 to 2,000 a second, and intake's time outside decoding from 8.9 to 6.8 s a minute. With no refusals that is 2.5.

## Where it stands

| Load | Outcome |
|---|---|
| 390,000 spans/s for four minutes | Cores were 79 to 86% busy, data was at most 115 s old, and no edge passed 1,819 MiB. Two windows of three were flagged, by the 12 s of shedding above |
| 385,000 for five minutes, with that mended and a fresh seed | No window was flagged. Cores were 70 to 77% busy, and the busiest edge took at most 7% more than another. Data was at most 108 s old, and no edge passed 1,813 MiB |
| 1,320,000 for five minutes, from 330,000, with senders that retry | The last row of the first table. Data was at most 168 s old, no edge passed 1,827 MiB, and at most 351 services lost values. **The last two minutes took less than 330,000, and a quarter less than the second.** The steady sender was then 240 s behind, so push-back went on for the two minutes that remained |
| Twice the spans and profiles, with senders that give up | 562,000 and 483,000. Then the machine ran out of memory, and froze every process for 40 s |
| The [drill on small disks](drills.md), on cores that many others used | **Not passed.** An edge got a third of its core, one commit took 290 s, and the steady sender gave up 2,048 requests while the disks were full. Push-back and a backlog on the link outlasted the last fault by over 180 s, and 19 requests ended with a closed connection. `check` found all 49 million spans counted once. The audit ended before the last model came; each short count that it printed matches an item in that model. That build had the third speed of the first table |

`check` finished only in the drill. Fleet was not run.

A flood costs an edge about 5 s a minute more in the collector and 4 in refusals, and its merge counts values a second time, as the model is past its soft budget.
Retries that are minutes old also spread each model over five windows. We would next keep the merge's pools across collections, trim values in the first pass when the last model was large, and move the shipper's searches to the slots' owners.

## A death

The leader used to even out all tenures at the next commit, and again when the node returned. Each time every shard replayed, and learnt every dictionary anew. Now the survivors' own tenures stay, and the adopted partitions wait where they are.
The cost is a second tenure on each node that adopted, with its own catalog and tables, for as long as the node is away. We did not time the two ways against each other.
A shard that could gain and lose partitions would spare that cost. But a tenure's partitions name its fingerprint files, and what it has fitted cannot be taken back, so we did not build it.

In one run, four 2-core edges of 3 GiB took 500,000 spans/s, and the leader was killed 5 s before a seal. The replay took 14 s and the merge 33, and the region then pushed back.
That run led to three survivors sharing the replay, and to `TestOneLongMergeRefusesNothing`.
