# A22: adding a small center node expired history

**Status:** fixed. It is the mirror of [A20](A20-forget-expires-history.md).

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A center had three large nodes and two small ones. A small one died, and its successor was added before it was forgotten. At once 29,000 of 41,000 spans expired. In the other order, none did.

**Cause.** The limit went by the room that most members have, and a tie went to the smaller. So one more small node made the center's limit that of a small node, though the large ones still had all their room.

**Fix.** The limit is the largest of what the center would keep with all its nodes, without its smallest, and so on down to three (`pool.capacity` in `center/limits.go`). So it cannot fall when a node joins a center of three or more.

**Cost.** A center with two large nodes and many small ones now fills the large ones. If one of those dies, that is the case of [D39](D39-small-center-of-three.md).
An independent test of the fix, run by a model, showed it: with three small nodes the center stopped confirming within seconds, where it had gone on with far less history. The fix is kept, as regions spool through a stall, and expiry cannot be undone.

**Considered.** Counting only sizes that three nodes have would avoid that stall, but a small node added to two large ones and a small one would still expire history. Keeping only what is already stored needs a record of that, and was not built. Giving the tie to the larger room: a second small node would still expire history. Leaving dead nodes out: the added node does it with none dead.

**Wrong at first.** The test compared with the models kept before the nodes were added. That number falls anyway, as sums take their half, so it now compares with a center that gets no more nodes.

**Tests.** `TestAddingSmallNodesExpiresNothing` in `internal/center`, which failed before.
