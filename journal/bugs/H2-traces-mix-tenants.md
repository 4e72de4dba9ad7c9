# H2: regenerated traces mix tenants and pods

**Status:** fixed.

**Found by** a model's reading of this journal ([agreement](../agreement.md)).

**How it showed.** In a window of over 65,536 spans, 37% of spans had their parent's tenant and 65% its pod. The truth is 100%, and the first release had 91%.

**Cause.** Values are counted by row, and only the edge knew which of them came in one trace.

**Fix.** Each tree keeps its [traits](../traits.md), and the center matches them with the rows' cards. Both figures are now 99%. That entry has the designs that were turned down, and the costs, which are large.

**What is left.** Models of earlier releases regenerate as they did, with no flag.

**Tests.** `TestTheSpansOfATraceAgreeInABusyWindow` and `TestATraceHasOneTenant` in `internal/model/values` fail on a model without traits. `TestTraitsTakeOnlyTheRoomThatIsLeft` is in `internal/model`.

## Traits that found no room

**How it showed.** Trees lost their traits in four ways: on a short link, on a shard whose room for them was full, on a node that was short of memory, and in a model that was rewritten to drop a key.
Their traces then mixed tenants as above, and nothing said so. The last way was not in the report, and turned up in reading the code.

**Fix.** Each of the four flags one service of the tree with `values shared within a trace`. That shows on windows and regenerated traces, and not on counts, percentiles or calls.
A tree of one span loses nothing, and flags nothing. `check` and `fidelity` excuse a flagged service from their gates, so both were taught that this flag excuses nothing.

**The flag uncovered a second fault.** The plan gave the whole budget to everything else, and traits got what was left. So one offender could cost the other services their traits, which now showed as flags on them.

| Option | Verdict |
|---|---|
| Flag every service that has a span in such a tree | Not built. A trace is shown whole, so one flagged span warns of it. A shared database would be flagged for any of its callers |
| Make traits a step of the ladder, so that each service's cost includes them | Not built. On a link that is merely slow, the largest services would lose shapes so that small ones keep traits. Shapes matter more |
| Leave the plan as it was | Any offender that reaches the budget flags others |
| A service that takes over a quarter of the budget gives way first, down to that quarter, and only if all the others' traits then fit | Chosen. The fleet workload takes 53 MB of 75 with its traits, so a quarter is about what an offender can have without harm. With a half, the others would still lose theirs |

Traits now count against the service that makes a group's shapes, as its trees do. On a shard, the room for traits has the same rule for offenders as that for trees ([G10](G10-flags-wrong.md)).

**Cost.** A model that loses no traits has no new bytes. A shard without room still looks for a tree's traits, to know whether it loses any, which costs what it does with room. Neither the reference workload nor fleet gains a flag; G10 has the runs.

**Tests.** `TestATraceThatLostItsTraitsIsFlagged` and `TestANodeThatIsShortOfMemoryFlagsTheTraitsThatItLeavesOut` in `internal/model`. `TestTraitsTakeOnlyTheRoomThatIsLeft` used to demand that nothing is flagged, and now demands this flag and no other.
