# D601: a large region still only counted most traces, for the sake of its worst few edges

**Status:** fixed.

**Found by** a model, in a run on separate VMs after the fix of [D560](D560-an-estimate-alone-costs-detail.md).

**How it showed.** A region of 83 one-core edges at 1.5 million spans/s only counted 56 to 100% of the spans of its first four windows, with no fault. Its median machine was idle for half of the time.
Every shard sealed within 5 s of when it could.

**Cause.** In any 10 s, a few of the 83 machines had under 15% of idle time. Their hosts withheld 30 to 57% of their cores, or they led the region. Those edges had no room, so their estimates set the share for all.
Counting gained them little, so the share stayed low. The edges did not log their estimates, so the rest is from the pace's model.
There the estimates are too high, because the first guess at fitting weighed as much as 300,000 spans. That is 17 s of such an edge's spans if all are whole, and minutes of them if few are.

**Fix.** In a region of ten edges or more, of which most have room, an edge's estimate counts only after it has really lagged. The first guess weighs as 2 s of the edge's spans at most.
Each edge logs the parts of its estimate while the region has a limit.

**Cost.** An edge that truly cannot keep up is found out only by a lag of 20 s, and is tried again after three minutes without one.
In the model, data then gets 104 to 130 s old, where it got 105. At nine tenths of what that edge can count, each try has up to 7% of a minute refused. But the region no longer refuses for 150 s first.

**Tried.** The same rule in small regions made one with a slow edge refuse for half of the time, since the flood ended with each try. They keep the old rule.

**Tests.** `TestAFewFullNodesThatKeepUpCostNoDetail` in `edge/pace` lost detail for 671 s or more of 900 without the fix. `TestOneOfManyNodesThatCannotKeepUpHasTracesCounted` guards the other side.
