# D14+: an overloaded region falls well below its capacity

**Status:** partly fixed: the rate no longer falls below the capacity, but not every minute takes half as much again, as it should. It is what the fix of [D14](D14-behind-stays-behind.md) left. It was also reported as S1+, V21 and M21.

**Found by** a model's reading of the code and the documents, and a stress test that a model ran.

**How it showed.** One edge of one core and 2 GiB carried 91,000 spans/s, and was then offered 546,000 by senders that retry. Its minutes took 187, 144, 89, 77 and 41 thousand a second, and a commit took 114 s.
Three edges of 1 GiB that shared a core fell to 33,000 a second, and were still falling behind two minutes after the flood, at a load that had taken 60% of that core.

**Causes, and their fixes.** Seconds are of one core's minute, from CPU profiles of those runs.

| Cause | Fix | What it gained by itself |
|---|---|---|
| Refused spans come late, and are looked for in more blocks of fingerprints than the cache holds. Each second decoded them all again, which made the spans later still | A block that leaves the cache leaves a filter, an eighth of its size | From 17 s for 41,000 spans/s to 7 s for 85,000 |
| Senders tried again 4,000 times a second, at 50 µs each | Past 200 refusals a second for each core, answers are held for up to 4 s | 1,750 tries a second, and 8 s for 14 |
| A flood is quick to read. Its fitting comes 15 s later and its merge a minute later, so the measured speed let minutes of work in | The limit also goes by a byte's CPU time, with the work that is still to come | The flood's first commit took 61 s, and 99 s without it. In the pace's own test, 33 s and 112 s |
| A node over its memory budget merged every slot twice, though those held little | It drops them only if they hold half of the merge's share | Not measured by itself. The second merge had taken 4 to 8 s, and with a large flat table it still takes 2 to 4 |
| A full window stopped intake until its worker's next turn, which on one core came after the merge | The seal ends that | No more stops of 20 s |

**After those fixes.** Each figure is from one run, on a shared AMD EPYC VM with a load average of 50 to 190 on 32 cores. Rates are thousands of spans a second, by minute of the flood.

| | Before | After |
|---|---|---|
| That one edge | 187, 144, 89, 77, 41; commits of up to 114 s | 200, 147, 130, 104, 85; commits of up to 53 s, and one of 71 s just after |
| One edge that got two thirds of its core | 187, 131, 106, 52 | 178, 106, 82, 62 |
| Three edges of 2 GiB on one core | Not run | 148, 116, 90, 53; commits of up to 93 s |

In the second of those, `check` found 56 million spans counted once. One window's data was 193 s old, push-back ended 150 s after the flood, and the two windows after that were still coarsened.
The edge took at most 1,836 MiB, and a center of 2 GiB took 2,186. Counts were not checked in the other runs.

**The order of retries.** Every try had the same chance, so a sender's refused requests were taken in any order: half within 12 s, and one in a hundred after 137 s. Each trace arrived in pieces, and a span cost about twice as much.
That kept itself going after the flood, as a steady sender's queue was then too much for the region.

A node now remembers when it first refused a request, by a hash of its bytes, and takes each connection's oldest first (`edge/seniority.go`). It ranks a request only among its own connection's, so a sender that gives up soon keeps its share.
One edge of one core and 2 GiB carried 77,000 spans/s, and was offered 462,000 for four minutes. Each column is one run, at a load average of 45 to 125 on 32 cores. Both counted every span once.

| | Any order | Oldest first |
|---|---|---|
| Thousands of spans a second, in the flood | 211, 117, 80, 64 | 207, 131, 96, 102 |
| In the four minutes after it, from the steady sender's queue | 64, 56, 123, 94 | 108, 106, 109, 112 |
| MB of the flood's models; 11 before it | 50, 42, 35, 31 | 26, 23, 23, 21 |
| Of the next three | 19, 18, 23 | 11, 10, 11 |
| Longest commit | 80 s | 57 s |
| Oldest data | 230 s | 150 s |

**What that left.** `limits/flood_on_one_core --flat` took 204, 155, 106 and 101 thousand a second, of a capacity of 136. Push-back ended about two minutes after the flood. Two windows' data was 198 and 204 s old, at a load average of up to 170.
The flood's first two minutes still let in a minute of work too much. Refusals take some of the core, and during the flood some traces are still cut, as the shard lacks the memory to gather them.
To admit a sender in bursts of about 20 s was not tried. It would starve SDKs that give up after 10 s.

**Since then** a flooded region [only counts](../counted-tier.md) some or all of its traces, and the controller above is gone. One edge took 1 to 2 times its clean capacity in each minute, and under 1.5 times in 1 of 12 on a machine that was fairly steady.
That has the figures. The case below was not run again.

**Where bytes are dear,** as on small VMs, it still fell below its capacity. [Two more causes](../what-carrying-still-costs.md#floods) are mended. One edge that pays for its bytes then took 1.3 times in a flood's first two minutes, and 1.6 times after them.
What is left is the start, when whole traces are still to be merged. It was not run on separate machines again.

**Wrong at first.** We took the pace for the main cause. With only the pace, the holds and the merge mended, the one edge did worse than before: 191, 96, 63, 45 and 22.
The look-ups cost nearly the same however few spans came, so a pace that saw their cost only lowered the limit further.

**Cost.** The filters take up to 64 MiB for each shard, only while late spans need them ([Y80](Y80-late-span-caches-ignore-memory.md)). While its quota refuses spans, a node reads their bodies, and remembers up to 65,536 hashes. In a flood, an SDK that gives up after 10 s has two tries, where it had three or four.

**Tests.** In `internal/edge`: `TestRefusedRequestsAreTakenAboutInOrder`, `TestWaitingLongerWinsASenderNoLargerShare`, `TestLateSpansDoNotReadAFileAgainAndAgain`, `TestOnlyAFloodOfRefusalsIsHeldForLonger`, `TestEveryMinuteOfAFloodTakesHalfAsMuchAgainAsTheCapacity`, `TestLateTracesReadNoFileThatTheIndexMadeWhileItsFiltersFit`,
`TestAnOwnerOverItsBudgetMergesSmallSlotsOnce` and `TestAFullWindowStopsIntakeOnlyUntilItsSeal`. Expected to fail: `limits/flood_on_one_core --flat` in `test/cases`, on real processes.
