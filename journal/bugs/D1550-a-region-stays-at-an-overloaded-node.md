# D1550: a region that had left its center node stayed for half an hour at one that could not carry it

**Status:** fixed.

**Found by** reading the shipper, after [the ninth run on separate machines](../where-the-time-goes.md#the-ninth-run-at-4eb344d4) had one center node with three regions' backlogs while others were idle. That run's logs were not kept, so it is not known whether this was its cause.

**How it showed.** A center node refuses a region's keys or real traces for 15 s, or takes its chunks slowly. The region goes to the next node. Its models then wait there for minutes, and it does not go back although its own node has recovered.

**Cause.** A region that leaves a faulty node ignores the center's advice for 30 minutes, since that would lead it back. An overloaded node looks faulty too, as its calls time out. Nothing ended the stay if the next node was no better.

**Fix.** The stay ends with the first window for which the new node has said that it is busy, which the shipper asks after 20 s. A region stays with a node that keeps up.

**Tests.** `TestARegionThatLeftItsHomeGoesBackOnceTheNextNodeKeepsItWaiting` in `link`.
