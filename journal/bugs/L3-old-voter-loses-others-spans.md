# L3: a voter with an old disk has acknowledged segments deleted

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** The other edge of two holds every span, and is told to delete the segments that the old records lack.

**Cause.** The voter led at once, by its old records. The other edge had not yet noticed the new epoch, so it reported no doubt about its segments, and obeyed the order to delete those without a record.
Any other call could cross between the epochs too. A shard of the old one could, for example, have answered for a tenure whose number was given out again.

**Fix.** Every call between nodes names the start of the group that its caller belongs to, and is refused if the callee's differs. A node that has heard of a later start takes part in no call until it has checked that the start lost nothing that it saw.

**A second cause.** With that fix the case still lost spans, also when both edges restarted. The old records listed some segments as unused spares, and the old disk agreed, so the leader closed them as empty.
It then deleted the other edge's full copies, since a segment that had been listed at all counted as read. Now a doubted copy counts as read only up to the length at which its segment was closed.

**Considered.** An epoch in the segments' status request would have fixed that one call, and would have missed a start that loses commits within one epoch.

**Cost.** After all voters restart, a node that is no voter is refused until its next heartbeat.

**Tests.** `TestAVoterWithAnOldDiskHasNoOtherEdgeDeleteItsSegments` and `TestSegmentsThatAnOldVoterKnowsAsEmptyAreCounted` in `test/sim`, and `region/old_voter_loses_others_spans` in `test/cases`.
