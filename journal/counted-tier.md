# A tier that only counts

An overloaded region used to refuse, and took about three quarters of its capacity while it did ([D14+](bugs/D14+-overload-lowers-throughput.md)). Most of a span's cost is for its tree and values, and
an operator in a flood mostly wants rates, errors and percentiles. So the region now gives up the first to keep the second. [region.md](../docs/internals/region.md#overload) has the rules.

Unless said otherwise, figures are from one run of one edge with 2 GiB and 700 services, pinned to one core of a shared AMD EPYC VM with a load average of 75 to 95 on 32 cores. The same work cost up to 40% more from one minute to another.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a trace judged? | As a shard passes it on, by the share in the log position that it is reading | On arrival. That saves the gathering, but a change of the share cuts traces, a resend needs a second way to be found, and nothing says which spans are nested |
| Where are its spans kept? | In the model's flat cells, with a tier in the status | A table of their own, which every reader and the merge would have had to learn |
| Does it keep keys for joins? | No | Keys are most of what is left of the cost. So received calls are marked, and only what was sent stays exact |
| How does the center know the share? | A loss named `whole traces`, with the count for each service and window | A new table, in code that was being rewritten |
| What is the limit counted in? | A request's *weight*: its bytes, or 64 for each span and a sixth of its profiles as they came, if that is more | Stored bytes, and then spans and profiles alike; see below |
| What sets the share and the limit? | Measured costs, which a backlog only trims | A controller on the lag. A flood is quick to read, and its fitting and merge come a minute later |

With only the shard's half, intake was most of the cost. Slim spans halve the log's bytes, and with them what is copied, written and read again.

## What we got wrong

- **Memory was the first limit, and not CPU.** A window's chunks were charged to memory even once they were on the disk. An edge flagged every service above 110,000 spans/s, and refused above 147,000 with 38% of its core idle ([D430](bugs/D430-chunks-on-disk-count-as-memory.md)).
- **A limit in bytes swung with the tier.** It doubled what came in for seconds after slim spans began, and halved it after they ended, which began them again.
  Worse, a profile with only totals stores almost nothing, and still costs 0.7 ms. So profiles were never refused. On three 1-core VMs, four times the profiles left spans a fifth of the capacity.
- **The second minute paid for the first.** The window in which a flood begins has whole traces, many of them cut, and its merge took about 18 s of the core. The limit waited for the backlog, and then overshot:
  418, 229 and 426 thousand spans a second, with data 155 s old. To leave 22% free until that window is committed left the core idle at times. It is 10% now.
- **Retries still cost more by the minute.** A sender's queue brings spans for windows that were committed long ago. Their files had lost their filters of traces, so look-ups took 31% of the core by the fifth minute:
  360, 441, 402, 329, 248 and 266 thousand. The filters now stay while they fit 32 MiB. They take 2 bytes a trace.
- **A merge does not cost a fixed part of fitting.** With few spans for each service it costs several times that. Three 1-core VMs, on which the edge got about 55% of the core, let data grow 188 s old while they refused little.
  It is measured now, and a lag of over 35 s cuts the rate whatever the costs say. That was checked only in the pace's own model, where the age fell from 197 s to under 150.
- **Counted traces did not wait for a parent**, which seemed of no use to them. It decides what is nested ([W504](bugs/W504-cut-counted-traces-hide-nesting.md)).
- **An estimate alone cost detail.** A region of 83 edges only counted most of its traces from its first seconds ([D560](bugs/D560-an-estimate-alone-costs-detail.md)). The costs now yield on an edge that is seen to have room.
  We first took a lag of over 5 s as the evidence, but in the pace's model a merge of 6 s a minute makes that, and 309 s of 900 still lost detail. So the evidence is the time at work, scaled to the present rate, or a lag of over 20 s.
  We left the first guess at fitting alone, since a better guess would mend only one of the ways in which an estimate can be wrong.

## Results

`bench flood` offered spans and profiles both, with 230,000 spans/s taken as the clean capacity. Each run is of the code as it then stood.

| Offered | Thousands of spans a second, by minute | Oldest data | Most memory |
|---|---|---|---|
| 4 times, retrying | 381, 356, 386, 372, 403, 430, 353, **260** | 136 s | 1,848 MiB |
| 2 times, giving up | 410, 408, 454, 454 | **152 s**, of which 37 were after the commit, at a center that shared the senders' cores | 1,848 MiB |
| 4 times, retrying, at a load average of 100 to 690 | **274, 270, 298, 332,** 358, **270, 270, 236, 319, 246** | 107 s at the commit | 1,843 MiB |

The target is 345. `check` passed in the first two, and the second window after each flood had no flag. The third was stopped before its check, and its machine's clean capacity was not measured. We did not find why the first run's last minute was low.

## Floods of retries

On three 1-core VMs, four times the capacity from senders that retry left the region taking [0.5 to 1.3 times](where-the-time-goes.md#the-third-run-at-087d30c5). We ran `bench flood` with three edges on one core, 700 services, and 320,000 spans/s on offer.
The machine's load average was 180 to 370, so only the proportions mean anything.

It collapsed in the same way. The edges took 6,000 to 15,000 spans a second in most half minutes, and refused 780 requests a second. About 52 MB a second crossed the network, or 67 kB for each refusal.
In their CPU profile, HTTP connections had 52%, of which half decoded profiles, and gRPC calls had 8%. The shards had under 5%.

A refusal's cost does not fall with the limit, but the pace charges it to what is taken. If refusals take a part R of the core and the trim is t, the limit settles at (0.97 t − R) over the true cost.
So a trim of a half, which should free the core for the shards, takes the limit to almost nothing once R is 0.4. R must fall, then.

| Change | What it gains | |
|---|---|---|
| Know a gRPC call by its first 2 KiB ([D602](bugs/D602-refused-bodies-cross-the-network.md)) | A refused call of 500 spans puts under 8 kB on the wire, where it put 85 | Kept |
| After 30 s of over 1 MiB a second of refused HTTP bodies for each core, ask for a pause of 20 s, not 2 | Not measured. For the load generator's senders, arithmetic says half the tries | [A patch](longer-pauses.patch). SDKs give up on such a pause, so it needed a run that shows the gain. [It has since had one](what-carrying-still-costs.md#floods) |
| Hold refusals for longer | Nothing. They were already held for the 4 s that a Collector's timeout allows | |

**We have no comparison of goodput before and after.** In two tries at one, the machine's load reached 220 and 700, and the senders could not offer the flood. So the figures from the VMs stand, and the target is still missed.
Most refused bytes are probably profiles, whose bodies cross over HTTP whatever the edge does, so the patch is what we would try next.

The first windows' age of 194 s at twice the capacity was not measured again either. Two changes bear on it. The pace reacts sooner ([D600](bugs/D600-a-floods-first-limit-refuses.md)), and it learns from a flood's first merges.
But a flood also gets in 4 s more of counted spans, once, which costs 2 s of age in the model.

## What it does not do

- The slowest edge sets the region's rate. On separate VMs one edge of each region had no idle time while the others had a quarter, and no partitions move for that. It now takes fewer requests, which was not measured there.
- A flooded edge closes idle connections past about 900 for each 2 GiB, so many senders connect again and again. That also ends most requests for a CPU profile.

## The tests of the controller

Those went with it. All of these are in `edge/pace`.

| Was | Is |
|---|---|
| `TestOverloadIsTakenAtTheSpeedOfTheShard`, `TestCatchingUpBetweenMergesLetsNoFloodIn`, `TestEveryMinuteOfAFloodTakesNearlyAllThatOneCoreCan`, `TestIntakeThatStarvesTheShardDoesNotMakeTheLimitSwing`, `TestAFloodLeavesDataUnderThreeMinutesOld`, `TestAFloodThatIsQuickToReadIsTakenAtTheCapacity` | `TestEveryMinuteOfAFloodTakesHalfAsMuchAgainAsTheCapacity` and `TestAFloodIsSteadyThoughTheEstimatesAreWrong`. Every second takes the whole capacity, where three quarters passed. They bound the data's age at 140 and 150 s. Refusals and loss must end within 10 s, but the limit may stay for longer. The second runs for 5,000 s, also with two cores. `TestAFloodLeavesTheShardAShortLag` has the old bounds on the lag, of 20 s without merges and 25 with them, and now in every second. The lags are 18 and 24 |
| `TestLongMergesDoNotMakeTheLimitSwing` | The same name and bounds, from the fifth minute again. Its merges of counted traces cost 17 times the first guess. The pace used to learn that only once no whole trace was left to merge, and data got 204 s old. It now learns from the first merges, and data gets 167 s old |
| `TestStuckShardStopsIntakeUntilItMoves` | `TestAStuckShardStopsIntakeUntilItMoves` |
| `TestReplayLimitsIntakeOnlyIfItDoesNotGain` | `TestAReplayLosesNoDetailAndLimitsIntakeOnlyIfItDoesNotGain` |
| `TestAShardWithCPUToSpareTakesWhatFitsItsMemory` | `TestAShardWithCPUToSpareKeepsWholeWhatFitsItsMemory` |
| `TestALoadThatACoreCanCarryIsNotRefused` | `TestALoadThatACoreCanCarryLosesNothing` |
| `TestTheSlowestNodeTakesFewerRequestsOnceSomeAreRefused` | `TestTheLimitIsDividedAmongTheNodesThatSendersUse` and `TestOneSlowNodeCostsNoDetailForAWhile`. A slow node is now [spared](../docs/internals/slow-nodes.md), which `TestASlowEdgeIsSparedUnderAnyLeaderAndTakenBack` in `test/sim` guards. `TestASlowerNodeTakesFewerRequestsOnceSomeAreRefused` has the old cases, but for that of a stopped region, and the old rule is back |

Three others kept their names. The model of these tests now has the 4 s of savings that a rate limiter has. That makes the bounds on age harder, and **those on refusals easier.**

A second model found that this hid a cost of learning from the first merges. Without the savings, `TestAFloodThatCountingCanCarryIsNotRefusedAndKeepsAllTheTracesThatFit` now has 23 s of refusals at 1.45 times, where it had none.
At that load the lowest limit fell from 1.06 of what was offered to 0.89. With the savings in both, refusals begin at 1.55 times, where they began at 1.60.
The same commit lowered the least minute of `TestOneOfManyNodesThatCannotKeepUpHasTracesCounted` from 1.2 to 1.1, as the savings took it to 1.18.

Three things that the old tests asked for still do not hold. Each is given up on purpose.

| The old tests | Now | Why |
|---|---|---|
| The limit ends within 20 s of a flood | It stays for 30 s, and refuses nothing | A lull must not begin the flood anew, with another 12 s of whole traces |
| At 10 times, no second takes under 0.75 of the capacity, and the lag may reach 130 s | That holds in the regions of the new test. If counting gains nothing, the least second of the first minutes takes 0.31 | Past a lag of 35 s the rate is cut, since 130 s would leave data over three minutes old |
| With a merge of 30 s whatever the window holds, no second takes under 0.5 | 0.48, with minutes of 0.93 to 1.0 and data 140 to 148 s old | The same cut, at the end of each merge |

We tried two ways to mend the last. To raise the cost of whole traces to the measured one of counted traces made the fifth minute take 0.79. To steer a refusing region to a backlog of 12 s, and not 25, reached 0.51 only in the eighth minute,
and made the fifth minute of `TestLongMergesDoNotMakeTheLimitSwing` take 0.87.

## The test of twice the load

`TestTwiceTheLoadThatARegionCanCarry` required the surplus to be refused. A region now counts it instead, which is the point of the tier, so the test failed.
It keeps its load, seed, length and limits, and now requires that nothing is refused, and that `status` and the windows say that traces were only counted.
`TestTwiceTheLoadThatARegionCanCount` has the same load and every former assertion, on shards that are too slow even to count it.
