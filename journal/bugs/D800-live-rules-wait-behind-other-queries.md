# D800: on a busy center, rules on the live counts waited behind other queries

**Status:** partly fixed. No release had it.

**Found by** [the eighth run on separate machines](../where-the-time-goes.md), with twelve regions and 50 operators.

**How it showed.** None of 20 planted failures was seen within 15 s. The rule's requests timed out at every node, and the median trial took 32 s.

**Cause.** By reading, the rule waited in the queue of eight that all PromQL queries of many services share, and rules over the whole service graph held those places for 30 s each. A node that was behind could also refuse it.

**Fix.** An instant query that reads only live series has a queue of its own, and a node that is behind lets it in.

**What is left.** With that fix, the same fleet saw 5 of 20 within 15 s, and the median trial took 20 s. Five of the rule's requests still got no answer in 21 s, from four different nodes. So the queue was at most a part of the cause.
The rule itself took about a CPU-second, and the test gives each node 3 s. It now [takes half of that](../queries-on-seven-nodes.md#the-rule-on-the-live-counts), which has not been tried on an overloaded center. It still waits for a current view of the ledger, and shares the node's cores with all other work.

**Tests.** None shows what is left, which takes an overloaded center. The fix has `TestALiveRuleWaitsForNoOtherQuery` and `TestOnlyLiveRulesPassOtherRequestsAndAllKeepTheirBodies` in `center/prom`.
