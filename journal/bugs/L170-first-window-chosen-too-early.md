# L170: a region that had lost etcd's data began before its oldest segment was known

**Status:** fixed.

**Found by** the first run of `TestAnOperatorsStepsLoseNothing`, with seed 2.

**How it showed.** The only voter of a region of two was replaced while a third edge was added. Three windows showed as lost, and graphs had a gap there, though all their spans were counted as late ones.

**Cause.** A region with no state begins at its oldest segment, once the leader has heard from all nodes. The added edge became the leader, and the only holder joined 2 s later. Only the voter knew that this node was coming.

**Fix.** Each node tells the leader how many members it expects. While fewer are live, the leader has not heard all, and waits its usual 5 s.

**Tests.** `TestALeaderHasNotHeardAllWhileANodeKnowsOfAnother` in `internal/edge/segment`.
