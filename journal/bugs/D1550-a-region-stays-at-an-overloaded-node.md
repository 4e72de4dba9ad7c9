# D1550: regions left a busy center node, and overloaded the next one for half an hour

**Status:** fixed.

**Found by** reading the shipper, after [the ninth run on separate machines](../where-the-time-goes.md#the-ninth-run-at-4eb344d4) had one center node with three regions' backlogs while others were idle. The logs of the eleventh run then showed it three times in two minutes.

**How it showed.** Three regions logged "this center node keeps refusing keys or real traces", and each went to the next node in its list. One node of seven then had four regions and took 39 to 50 s for a model, while three nodes had one region and took 10 to 16 s.

**Cause.** The regions' answers took their nodes longer than a call may last, which is a minute. The shipper counted two such timeouts as a node that refuses for good.
A region that leaves a faulty node ignores the center's advice for 30 minutes, since that would lead it back. Nothing ended that stay if the next node was no better.

**Fix.** A node that was summing models for 10 s of a call that times out says so, and that is no refusal.
A stay also ends with the first window for which the new node has said that it is busy, which the shipper asks after 20 s. A region stays with a node that keeps up.

**Tests.** `TestCallsThatTimeOutMoveARegionOnlyFromANodeThatIsNotBusy` and `TestARegionThatLeftItsHomeGoesBackOnceTheNextNodeKeepsItWaiting` in `link`.
