# D563: data is over 180 s old at full size, with operators or after a death

**Status:** open.

**Found by** the third and fourth [runs on separate machines](../where-the-time-goes.md).

**How it shows.** With twelve regions of 500,000 spans/s and 50 operators, a center of seven 4-core nodes was 95% busy. Data grew to over 400 s old, and 30 of 72 rules over the whole service graph failed.
In a region of five 2-core edges at that rate, the leader's death left data 212 and 239 s old.

**Cause.** Both are short of CPU. At the center, applying a model does not outrank queries. One node also took the deliveries of three regions, of which it owned two, and a delivery that timed out was applied a second time to no purpose.
The journal has the phases, and what to try.

**Tests.** None. It takes more cores than one machine has.

**What we tried.** [D660](D660-a-center-fed-its-own-overload.md) puts applying before queries and sends regions to their own nodes, and [D700](D700-slots-merged-twice.md) to [D702](D702-a-merge-starves-a-lagging-shard.md) shorten a death. In [the ninth run](../where-the-time-goes.md#the-ninth-run-at-4eb344d4) both halves still showed, on slower machines.
One center node kept three regions with backlogs, and took 55 to 215 s for each model long after the queries had ended, while other nodes were idle. A region that waits should move to an idle node, and a node should finish its oldest model before it begins another.
The third region had most likely left its own node, which [D1550](D1550-a-region-stays-at-an-overloaded-node.md) fixes. [The journal](../queries-on-seven-nodes.md#where-regions-deliver) says why the order of models was left as it is.

**With more cores.** Seven 8-core center nodes and five 4-core edges a region kept counts [under 150 s old](../where-the-time-goes.md#the-fifteenth-run-at-3bb4f9ed), through both deaths. Joined calls were up to 304 s old in that run, and up to 151 s in a shorter one with no fault.
[D1610](D1610-joins-fall-behind-on-many-center-nodes.md) to [D1612](D1612-keys-wait-behind-the-next-model.md) are what we changed for them, after which they were [at most 158 s old with no fault, and 222 s after the deaths](../where-the-time-goes.md#the-sixteenth-run-at-8e59a5a2). Five 2-core edges were still 207 s old after their leader's death.
