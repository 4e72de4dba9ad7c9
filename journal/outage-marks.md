# Which windows an outage marks

## The problem

Three open bugs had one root. The marks described what the region's disks did, and not what its senders met.

- [W205](bugs/W205-timeouts-leave-no-mark.md): every request timed out, but slow probes completed, so nothing was marked.
- [W204](bugs/W204-down-though-spans-were-taken.md): senders were answered, but the evidence died with the process, so a whole window was marked.
- [W103](bugs/W103-outage-and-quiet-late-service.md): the spans that an outage refused were of earlier windows, and three thresholds decided whether those were marked.

## The rule

A window is marked if senders went unanswered at a time when its spans usually come. That has two halves, and each is measured.

### When senders went unanswered

An acknowledgement shows that they were answered. On an idle region a probe stands in for them, so it counts only if they would have waited for it.

| Option | Result |
|---|---|
| Mark any 2.5 s in which a sender waited in vain and no edge acknowledged anything | Not built. One sender that waits 10 s at a hung edge of an idle region would mark a window, and one failed edge must mark none |
| A node's probe does not count while its own senders give up | Not enough. With all senders on one of three slow edges, the idle ones still vouch |
| **Nodes report how long their senders wait, and the leader tells all nodes the least** | Chosen. A probe that takes longer counts for nothing. If only one edge is slow, the others' probes are quick and still count |

Senders are taken to go on giving up for as long again as they already have. So the requests that a stopped client abandons at one moment change nothing.
A probe of under 250 ms always counts, or else a client that hangs up at once would mark an idle, healthy region.

The evidence must also outlast the process.

| Option | Result |
|---|---|
| Read the arrival times in the segments | Not built. A frame's time says that an append began, and not that a sender was answered, so that would undo the fix above |
| Keep it in memory across a rejoin | Not built. It does not cover a restart |
| **Write it to a small file, twice a second, only while cuts are overdue** | Chosen. A healthy region writes nothing |

### When a window's spans usually come

For spans that miss their seal, the center has each model's share of each window. A *lag* is how far such a window lies before the model's own.

| Option | Result |
|---|---|
| Ten spans of one lag in each of the last three models, up to ten minutes | The old rule. It missed a service that is 2 to 9 windows late, one that flushes every third window, and one with five spans |
| Each service's own lateness | Not built. It needs the sums to book an outage, and still misses the late part of a service that is mostly on time |
| Every lag of the last models | Not built. One backlog would mark its whole reach at the next outage |
| A lag is expected to go on for as long again as it has lasted | Built, and replaced. Any two spans that were equally late by chance made a lag, and a finished backfill counted for as long again ([W240](bugs/W240-outage-marks-sound-windows.md)) |
| **A lag must also be frequent, or keep a schedule by which it is due** | Chosen. Frequent is one model in ten, or the last two. A schedule takes ten spans, or three even turns. A lag has ended once it has missed three turns |

On real processes, one-edge regions with windows of 1 s were killed for 3 s after 120 windows. These are the windows that got the mark for late spans, of about 125 before the outage, in one run each.

| Traffic | 1672ed94 | As long again | Frequent or due |
|---|---|---|---|
| Five stragglers a window, at random up to 1,440 windows late | 0 | all | 0 |
| A backfill over 300 windows that ran for 30 and ended 20 before | 0 | all | 0 |
| A job that came twice, 60 windows apart, and was not due | 0 | 58 | 0 |
| The workload `fleet` | 4 | 5 | 5 |
| The workload `messy` | 3 | 79 | 76 |

`messy` always has spans that are up to 100 s late, so those marks are meant. With windows of a minute that is two or three.

Spans for the windows of an earlier outage do not count, since their senders only waited. The models of the same delivery do count, which the old rule forgot after a cut link.

A model takes spans until its seal, a grace after its window's end. The old rule also missed an outage in that time. The region now says so in a note.
Whether the window itself then lacks spans depends on how late they come within the grace, which no model records.

| Option | Result |
|---|---|
| Mark the window for any outage in its grace | Built first. By reading, it marks a window whose spans had all come, which is W204 again |
| Never mark it | An SDK's batches come up to 5 s late, so an outage that begins then costs the window spans with no mark |
| **Each node measures that tail, and cuts carry the longest** | Chosen. It costs one comparison for each span that comes during a grace |

## What it costs

Spans that are regularly late by the same time now have their windows marked at an outage, however few they are, and up to a day back. Those windows can really lack spans, but most lack few.
In one simulation such a window had been required to be unmarked, though the outage turned away 5 of its spans. That test now allows this one mark, and only if it finds such spans.

Scattered stragglers that an outage refuses are not marked, since each window of a day is as unlikely to have lost one.
Nor is lateness that begins with the outage. The region has then stored the same bytes as one that lost nothing.
