# L82: an empty voter took itself for the whole group

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The voter's machine in a region of two was replaced. Two windows stayed `lost`, and rates left them out, though all their spans counted.
The tester also suspected that such a voter acknowledges with one copy.

**Cause.** A group's size was the nodes in its etcd, and the other node joins a new etcd a second or two after the voter. In that time the size was one.
So the leader began its chain without asking for the other's segments, and one copy was enough for an acknowledgement.

**Fix.** A voter whose disk is not sound notes the nodes that ask it while it is held. They count in the group's size until they join, for at most 15 s. A lone one is already held for 4 s, in which every running node asks.
The leader, the writers and the center's recovery all go by that size, and needed no change.

**Cost.** Such a voter acknowledges nothing for up to 15 s if the only other node asks but cannot join. A node that is down meanwhile cannot be known: the windows of its segments stay lost, and their spans count.

**Tests.** `TestAnEmptyVoterCountsTheNodesThatHaveAskedIt` in `internal/node/coord`.
