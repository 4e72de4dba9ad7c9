# A UI that never guesses: delivery, and changes that last

The hints that led to a value, and the dating of old changes, were [since replaced](ui-onsets.md).

## The problem

Each view had its own idea of a gap. Rates left out undelivered time but counted outages, and tables compared a cut region with its
baseline in the browser, so they said "gone, 154/s → 0/s". The overview compared the two ends of the range, and the summary scanned for the one best run in it.
So the two disagreed, an incident vanished once it filled the range, and an earlier one hid the current one.

## Delivery

One type, `delivery`, says which windows of a region are *whole*. Counts stay those of the API. Rates, comparisons and changes use whole windows alone, and all
comparing moved from the browser to the center. Three more things turned out to be gaps for one answer only, and go through the same type: windows that a
service's late spans still fill, spans that a filter cannot judge, and windows whose model has expired.

To compare two ranges, I considered weighting each region's histogram by its delivered time. That invents fractional spans, and cannot be done for call
trees. Leaving out the regions that lack a fifth of either range works for every answer, and can be said in a caption.

## Changes

- **Remembering open incidents** would keep them listed, but needs state shared by three nodes, and cannot answer for a past range. Not built.
- **Longer steps for longer ranges** cannot see five minutes of trouble in a week's range, nor a baseline shorter than a step. Not built.
- **Single windows, dense near the range's end and sparse before** is what is built. Every sample has the same noise, and is cached whatever the range.
  The cost: an old onset is known only roughly, and a short, old incident can fall between samples.

Trying every run is quadratic, which the overview cannot afford. The best two-level fit comes from a few passes of the maximum-subarray scan. Up to three runs are peeled off
before any is judged, since otherwise each incident is the noise that hides the other.

Services listed with no incident, of 2,100 at 20,000 spans a second after 16 minutes (`-bench Alarms -minutes 16 -seed N`):

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| t of 6 on the series' own noise, and a ratio that matters | 13 | 13 |
| And 10 bursts beyond the percentile | 5 | 9 |
| 20 | 4 | 6 |
| **40** | 1 | 2 |

I expected the series' own variance to be enough. It is not: a quiet service's requests come in bursts from one caller's loop, and a burst moves a whole window.
The burst size is estimated from how much counts vary between neighbouring windows.

The running demo then showed what prepared traffic had not. Replaying its first minutes, a window at a time:

| Rule | What the overview did |
|---|---|
| A percentile's bounds, of one window, must not overlap | Missed the slow zone: 5 s windows have too few requests |
| Bounds narrow with the number of windows | Found it, and listed four more services on and off |
| Short baselines need a higher t, and take the run's noise | Still three more. One's p95 lay between modes of 23 and 309 ms |
| **A bound wider than an octave does not narrow** | The zone's and the tenant's services alone, for the next ten minutes |

One quiet window also called the tenant's slight incident over. An end must now stand out from the incident's own noise too.

Both services were still listed 15 minutes after the onset. The tenant's, which is slight, dropped out twice for up to 15 s, and a third service showed twice.

Narrowing the bounds gave back some of the quiet. The final rules, on seed 4, which nothing was tuned on:

| | First design | This one |
|---|---|---|
| With no incident: listed on the overview | 3 | 5, all as over |
| With no incident: a change on the service's own page | 9 | 5 |
| Rank of the zone, the tenant and the canary | 1, 4, 7 | 2, 10, not listed |

So incidents now stay and the two pages agree, but the overview is no quieter. In the incident's run, at least two services were listed as lasting since before it began.
The canary took its service's errors from 0.37% to 0.76%, just under what is said to matter.

### Medians that wander

Printing the windows of each false alarm showed one kind: a quiet service with two modes, and its median between them. It had two faults.

- **It never ended.** Its run was as noisy as it was high, so no fall stood out from it: one service was "lasting" after six usual windows. Five now end a change.
- **The bounds were for one test, not for the best of thousands.** A window's bound is 1.5 standard errors, and it narrowed with the root of the run's length.

Listed without a cause, added up over seeds 4 to 6, both workloads, and ranges that end in minutes 8, 10, 12 and 16:

| The bound times | 1 | 1.5 | 2 | 2.5 | **3** |
|---|---|---|---|---|---|
| Listed | 63 | 41 | 16 | 7 | 5 |

Four of those at each factor are one true burst of traffic. The services that the incident reached were listed as early at 3 as at 1. Seed 7, held out, had one false alarm, which lasted a window.

### Canaries

- **A track for every version of every service** would read the rows of each window, where the services' sums now suffice. Not built.
- **Read by version only where the service's own errors rise beyond doubt, but too little to matter.** The canary's service was then listed in 6 of the 9 ranges after its onset. At 1% of the requests the service's own evidence is thin.
- **A hint of 3.5 standard errors is enough to look**, and the version must then show 10.5. About 4 of 2,100 services get a look. That made it 8 of 9, and named no other version.

A new version has no usual time, so it is compared with its service's. On seed 7, whose service fails 2.4% of its requests anyway, the canary took over 4 minutes to show.

### Any value, not only a version

A tenant that takes its service's errors from 1.1% to 2.4% was dated over a window late, or missed, in 3 of 256 draws. We had called that a limit of statistical power, and fixed the browser test's draw.
But the evidence was in the model: the tenant's own errors go from 2% to 27%. So a hint now asks which value goes with the failures, as the Attributes page does, and reads that value's counts window by window, in every region.
One mechanism serves canaries and tenants. It also dates a rise that the service shows by itself, unless that is beyond 16 standard errors.

The tenant's service, over fresh draws (`-bench Onsets`):

| | Draws | To the window | One off | More | Not found |
|---|---|---|---|---|---|
| The demo at 2,000 spans/s, before | 24 | 11 | 7 | 2 | 4 |
| By value, with the version's 10.5 standard errors | 24 | 12 | 6 | 2 | 4 |
| 7, steady for three windows, and a hint needs 2 bursts, not 10 | 12 | 10 | 0 | 1 | 1 |
| And a baseline from well before the hint, at 5,000 spans/s | 48 | 48 | 0 | 0 | 0 |
| The browser test's traffic | 256 | 253 | 0 | 0 | 3 |
| And hints from the sum of regions; half the draws were new | 512 | 512 | 0 | 0 | 0 |

A late hint's baseline had held the trouble, so the tenant counted as standing, and its plan was followed in its place. The last three rows' rate is higher too; the demo now sends that.
The demo's canary, which was never listed at the lower rate, is in 38 of 48 draws within a minute. With no incident, none of 2,099 services was listed (seed 8, not tuned on).

Judging every service after one of 12 regions delivers took 1.4 s on a busy machine (`-bench Judging`), with the other regions' findings kept.

## Cards

- The operation hit hardest is the one with the most requests that failed or were slow beyond its baseline. Added time let one span of 290 s win.
- For a hot function I first required the whole service's CPU for each request to rise, to rule out renaming. With profiles every 10 s and windows of 5, cores vary
  by a quarter between short ranges, and the planted function was missed in one run of three. That test now applies only if a function of its size has gone.
- A release that drops inner spans moves every figure of "all spans". So figures are of requests served, and a service that serves none gets no claim while its rate of spans has moved.
