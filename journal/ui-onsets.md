# Changes that keep their start, their place and their figures

## The problem

The overview and the summary found a change and dated it in one step, from a history that thins out with age and ended with the range.
Everything about a change therefore depended on which windows happened to be read: its start (U12), its baseline (U3), its figures (U9), and whether it was listed at all (U8).
Slight changes had a second source of chance. A failing value was only read while its service's own errors stood out by 3.5 standard errors (I17).

I replayed the demo's workload into a center in memory, one 5 s window at a time for 20 minutes, and printed the overview whenever it differed from the one before.
The incident begins in window 12. With 732badbd, three draws of the traffic gave about 60, 50 and 110 different overviews. Callers ranked above the culprit, came and went, and lost one of their two regions, and starts slid to window 16 or 18.
In the running demo, after 27 minutes, all three causes were dated 160 s late.

## Finding, then dating

| Option | Verdict |
|---|---|
| Remember each open change | It needs state that three nodes share, and cannot answer for a past range |
| Read every window of the day | 1,440 reads of all services for each region, and 17,280 with the demo's windows |
| Add up old windows from the roll-ups | Nothing falls between samples, but a start is then known only to 10 minutes, and samples differ in their noise |
| **Find with the sampled history, then judge again around the start** | Built. It reuses the one detector, and costs one service's reads for each listed change |

The second judgement reads the 60 windows on either side of an *anchor*, which is the start rounded to 16 windows. If the start moves to another anchor, it is repeated.
Once a change is 60 windows old, those windows never change, so neither does its start. The rounding makes guesses that differ a little end on the same windows.

## Which values to follow

| Option | Verdict |
|---|---|
| Follow a value when its service's errors hint at it | This was the design. The hint and the value's own evidence are two statistics, and the hint hovered at its threshold while the value's was plain. Deleted |
| List the causes that the edge found | They are chosen for durations as much as for failures, and the counts need the table decoded anyway. Not built |
| **List each service's likeliest failing values when a model is applied** | Built: at most 6 a service, with 2 failures and 3 nats each. The list only says which values to read. The verdict rests on their exact counts |

The list costs a second decoding of each service's values. For a minute at 100,000 spans a second, making the sums took 21.2, 24.2 and 25.1 CPU-s without it, and 24.9, 25.0 and 31.8 with it
(`go test ./internal/center/sums -bench Minute/write`, on a shared machine). It adds about 10 kB to 77 MB. The matching of traits decodes the same tables, and the two could share that if traits stay.

One window's list is mostly chance. A value is read when some windows in a row add up to 15 nats, of which no one window gives more than 6.

## Steadiness

Any threshold flickers for a change whose evidence lies near it, and with 11 usual windows the evidence stops growing. So a value's run is judged at fixed lengths, from 3 to 48 windows, and passes if any of them does.
The sampled history only has to suspect it, and the windows around its start decide. Each row adds to the one before:

| Rule | What the demo's overview did |
|---|---|
| Values from the list, pooled over regions, at fixed lengths | Culprits first, and nearly always the right start and regions. But thin samples let two faint callers pass by chance, now and then |
| The windows around the start must confirm a value, unless it is beyond 14 standard errors | Those went. Two true ones still dropped out, for up to 8 windows at a time |
| Read a suspect's whole history in one region, and pass it on at 3 standard errors | No service dropped out in two draws. In a third, one did for two windows |

I had first read a suspect from 24 windows before it began to be listed. A faint value is listed late, so those windows lay within its trouble.
And I had let a value's finding replace its service's, which hid the errors of a service that was slow too. A change now has the value's errors beside the service's latency.

**What still flickers.** A service's own latency and errors are judged on their whole run. With other seeds of the workload, a slow zone has callers whose percentiles sit right at 1.5 times, and those come and go at the end of the list.
In three more draws of the demo, a faint caller was missing for one to 30 windows, once or twice in 20 minutes, and a noisy innocent service came and went as "over". The three culprits kept their places in all.

## Culprits

Ranking by the number of requests hurt, and not their share, would put most culprits first. But it would bury a small service's own outage under a large caller's slight trouble.
So the order stays, and a change moves down if every one of its shifts has a like shift in a service that it calls, within four hops. That one must hurt at least a quarter as many requests, and a failing value must be the same in both.
The calls are those of the baseline's last minute. A service that has trouble of its own besides stays where it was.
In one draw of six, a caller's few failures dated it a window before the incident. The overview now says that it began "by" its culprit's start.

## What else went wrong

- With a failing tenant as a change's cause, the card for *slow* values named that tenant too, and not the slow zone. No test saw it; a screenshot of the demo did (`TestTheCardOfASlowServiceNamesItsSlowestValue`).
- A canary's pod was named in place of its version for a few windows, as it marks the same spans in one region. Versions are now taken first.
- Dating every listed change took 7 CPU-s after each delivery, with 100 services failing in 12 regions on a busy machine (`-bench InAnOutage`).
  The overview now dates its worst 24, and keeps each judgement until its windows change. That took 1.3 CPU-s, and 0.5 with three services failing. Both figures include some of the center's background work.

## Results

Of 2,100 services with no incident, none was listed, as before (seed 8). With the incident, the canary is listed at rank 4, beside the zone, the tenant and three others.
In 128 draws of the small system, the tenant and the canary were dated to the window every time. The earlier design found the canary in 477 of 512.
The running demo showed the same seven services, with the same starts, regions and order, at four times from 7 to 17 minutes after it began.
