# The last independent check

The checker is a model. It wrote none of the product's code, and took the promises below from the brief, the design and the manual. It read tests and their tools, but not the product.
It did change the [audit](../test/audit/README.md), as [listed below](#what-was-wrong-with-the-check-itself), and another model reviewed those changes.

## The problem

[Earlier checks](fault-check.md) had one region, and asked only the older routes. No record under faults had a search, TraceQL, Pyroscope's API, sent and received counts, live counts, remote write, a page, a bucket, a flood, a spared edge or an upgrade.
`tracefold check` is the product's own, and looks once, at the end.

## The mix

[`test/drills/mix.py`](../test/drills/mix.py) runs regions of three and six edges, a center of three, SeaweedFS and a Prometheus, all with default windows. Each node has its own network and ext4 disk, so a power cut drops unsynced writes.
A seed shuffles a deck of faults for each group, and adds random ones until the time is full. The groups and both links fail at the same time. [The manual](../docs/reference/faults.md#the-mix) lists the faults.

Three clients keep records:

| Record | Sends | Judged |
|---|---|---|
| **A**, the audit | 120 spans/s a region, some late, early or resent, and profiles | Every answer, from every center node, every second |
| **P**, [`probe.py`](../test/drills/probe.py) | 70 spans/s with order ids, some across regions, and profiles. One service begins to fail in the twelfth minute | Every answer of the newer routes, by [`verdict.py`](../test/drills/verdict.py) |
| **L**, `tracefold load` | 10,000 spans/s a region of the fleet workload, with Zipf traffic, and a flood of 150,000 in which one operation has 90% | Once, by `tracefold check` |

The probe is a second program because the audit runs in CI, where each new rule could make a test fail now and then.

## What is promised, and whether the records test it

| | Promise | Tested |
|---|---|---|
| | **The brief, and the README's six** | |
| 1 | Each acknowledged span and profile counts exactly once, through crashes, power cuts, one lost or old disk, and resends | A, P, L |
| 2 | Windows are applied once and in order. No center node goes back on what any has said | A, L |
| 3 | Every view shows its gaps, and never draws one as zero. An outage marks its windows, and a mark has a cause | A; P for the newer views |
| 4 | p50 and p99 are within 1.1% unless flagged, in queries and in regenerated traces | A, L |
| 5 | A cut link loses nothing, and a refusal can be retried | A, L. **The spool never fills** |
| 6 | Rows are as exact as operations, and no regenerated span has a value or a call that its row never had | A, L |
| 7 | From 180 s after the last fault, data is under three minutes old and nothing is refused | A, and each window's `applied_at` |
| 8 | A real trace is what was sent, and one without notes is whole | A; P through Tempo's API, by span ids |
| 9 | Trees that a seal or a border cuts are joined | A, L; P for calls across regions |
| 10 | An edge stays within `memory_bytes`, and no node ends by itself | Sampled every 10 s. **Not the center's memory** |
| 11 | The link's rate; shapes, values and stacks within their gates; coarsening; the brief's scale; clocks that jump; credentials and roles | **No** |
| | **Search, TraceQL and Grafana's APIs** | |
| 12 | A search finds no trace that does not match. One that is `complete` has every acknowledged match, and any other says why not | P, by order id and by a value that ten traces share |
| 13 | The same holds for TraceQL, also for `>>` across regions. An empty answer that did not cover its range is an error | P |
| 14 | TraceQL's counts from the sums, the models and the rings are exact unless the answer says otherwise, and a resend counts once | P. **Not quantiles, `compare` or estimates** |
| 15 | A flame graph has the exact time, or says what it lacks | P. **Not `SelectSeries` or `Diff`** |
| | **The graph** | |
| 16 | What was sent is exact whatever was cut or only counted. What was received is exact, and names its caller, unless marked | P, in `edges`, and what was sent in PromQL too. **Not polls, nesting or doubts** |
| 17 | `timeline` is exact | P, by the total of each window |
| | **History** | |
| 18 | Counts are exact over ten minutes and over the whole run, as over one window | A, P. **No window is old enough to be kept only in a block** |
| 19 | While the bucket is away, windows are still applied, and a query that needs it gets 503 | A, P. The center's disks of 1 GiB hold only part of the run |
| 20 | A center that loses every disk comes back from the bucket, and marks what it lacks | At the end, each window's `operations` before and after |
| | **Floods and slow machines** | |
| 21 | A flooded region only counts some traces, and says so. Counts, errors and percentiles stay exact, also if an edge dies meanwhile | A, P, L |
| 22 | It takes 1.5 times its capacity, and data stays under 150 s old | **No.** Other faults overlap the flood |
| 23 | A slow edge in six is spared, and that costs no count | A, P, L. Whether it was spared is reported. **That it refuses nothing is not judged** |
| | **Alerts** | |
| 24 | A tick of live counts has every request that was acknowledged in it, or a warning. It has no more than were tried | P |
| 25 | A rule sees a failure within 15 s; a rule sees every span in some run | **No**, but a tick that is 15 s old must have its point or a warning |
| 26 | Remote write's counters never fall, have a sample for each window, and end at the exact totals, through outages of the receiver and of the center | P, in a real Prometheus. **Not histograms or live counts** |
| 27 | A failure pages once, and fires while it lasts, whichever center node sends | P, with a stand-in for Alertmanager. **Not its resolution** |
| | **Upgrades** | |
| 28 | Two builds share a group, and a node can go back until `finish`. `finish` refuses while any has the older build | With `--next`, amid all other faults. Promises 1 to 9 must hold throughout |
| 29 | A rolling restart is no outage | P: no pause of 2.5 s in a region's acknowledgements |

To see that the probe's rules can fail, we changed one answer of an honest record in 24 ways: a count one too high or too low in each view, a result dropped or invented, a counter that jumps, and a second page. Each broke the rule meant for it.

## Runs before the last change

These ran while the check was being built, on a 32-vCPU VM that other tests kept at a load of 80 to 900. **None passed.** In none that ended was a span or a profile lost or counted twice.

| Seed | Commit | Spans of L | Result |
|---|---|---|---|
| 101 | c4dd60a3 | 29 million | **Spoiled by our sizing, and failed on time.** Profiles took the small region to over 80% of its slowed capacity before any fault. Its data was up to 10 minutes old, and still 6 minutes old after the last fault. P ran for four minutes only, and found W740 |
| 202 | c4dd60a3 | 37 million | **Failed** on W740, and on three mistakes of the audit. Both regions recovered in time. The flood's windows were over 5 minutes old, as an edge died in it and two more faults followed |
| 303 | 181a9ffe | 35 million | **Failed** on the rest of W740, on a mistake of the audit, and on time. All three groups were upgraded. After the last fault the machine gave an edge a tenth of a core, and both regions lost their quorums for seconds at a time. Two models were then coarsened and flagged, which we take for [V18](bugs/V18-crashes-coarsen-a-window.md) |
| 411 | d1e645c0 | | **Stopped** after 8 minutes, with no verdict, as the machine's load was 900. We chose the seed for its early flood, to try the audit's new rule on it |

## Three runs after the last change

At 52d6cf2c we drew the seeds 57777, 51814 and 92409, and no others, and ran them side by side. **All three passed.** The first ran only that build. The others upgraded to it with `next-release.patch`, and finished in all three groups.
[The manual](../docs/reference/faults.md#figures) has the main figures.

| | 57777 | 51814 | 92409 |
|---|---|---|---|
| Answers of A; of P | 23,025; 13,841 | 23,833; 14,770 | 24,881; 14,295 |
| Searches that claimed to be complete, and were | 367 | 407 | 422 |
| Cut calls of L, of which none was missing | 306,050 | 173,138 | 152,691 |
| Worst error of a percentile | 1.08% | 1.08% | 1.08% |
| An edge's most memory, of 1,024 MiB | 957 | 940 | 948 |
| Windows with the same operations after the center's rebuild | 44 of 44 | 44 of 44 | 44 of 44 |

The flood's senders give up after 5 s, so 2.3 to 3.4 million of its spans were never acknowledged. For those, `check` has only an upper bound.

Two things in seed 57777 broke no rule of the mix, but are not what the manual leads one to expect. We had no time to look into either, and neither has a test.

- **The page came 463 s after the failure began,** though its error rate went from 1% to 70%, for which [the manual](../docs/reference/alerting.md#alerts) says that an alert fires at once. It began in the flood, and its first five windows were marked incomplete.
  The first of those was applied after about 95 s. The page came as the third complete window was applied, so our guess is that marked windows are not judged.
- **The slow edge was not spared.** It had just been through a rolling restart, so it may have had no partitions to fall behind on.

## Findings

**A flame graph of a window that was not yet delivered was empty, with no warning** ([W740](bugs/W740-profiles-on-their-way.md)). The first fix left the case of a region that has never delivered, which the third run found.

**Faults in turn hold up a window for minutes.** A replay begins again with each fault, so in a region of three with a fault a minute, one window can wait through several. That is D15, and the promise of freshness begins only 180 s after the last fault.

**A coarsened span has its environment on the span, and not on its resource,** if it was only counted. The value is right, and the span is flagged.

### What was wrong with the check itself

| Mistake | Now |
|---|---|
| The audit took an export's warning about another region for a gap of its own. The upgrade's test found that first | A warning counts only for the region that it names, so it no longer excuses another either |
| It knew nothing of spans that are only counted, and called their missing values and resources invented | They may lack values only if the answer says that their region only counted some traces. Their rows must still be exact |
| The last window's age included the final poll's slow exports, which made 81 s into 264 s | The final poll asks for the newest counts first, and asks all centers at once |
| The probe took a live tick with no point for a zero, when the warning named the next tick | A point needs that tick too, as the manual says |
| SeaweedFS keeps sockets in `/tmp`, so servers in different networks could reach each other's parts. Another test found that when its server met ours. All four runs above overlapped with another server, so their results for the bucket prove little | Each has its own `/tmp` |
| The small region got profiles, which took most of its slowed shards | It gets only those of A and P. We changed that, its `shard_rate` and the flood's rate after seed 101, so that the plain load is a fifth of its capacity, near the manual's sizing |

The audit's own late spans, and the outages, mark most windows. A mark excuses a shortfall while the run lasts, so most of what proves exactness is the final answers, where no mark excuses a count.
