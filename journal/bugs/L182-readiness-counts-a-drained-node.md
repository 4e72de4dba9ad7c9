# L182: a new disk was ready without the nameless files of a draining node

**Status:** fixed.

**Found by** an independent test of [the rule for when a node may go](../when-a-node-may-go.md), run by a model.

**How it showed.** A center of two had files that had lost their names. One node was drained, and the other's machine was replaced. Both were ready within 0.2 s. When the drained one went, so did 360 of 3,140 spans.

**Cause.** Readiness counted copies on draining nodes, and the only node to stay waited for nothing. A draining node also leaves out of its inventory what it has handed over, though the heir may be gone.

**Fix.** A new disk waits until the nodes that stay could lose any one of them, or if only one stays, until that one has every file. It has each running node that drains renew its inventory first.

**Cost.** Every disk counts as new at the upgrade from 1672ed94. If a drain is under way then, the nodes are ready only once that node's data has two copies on those that stay.

**Tests.** `TestANewDiskCountsNoCopyOnANodeThatWasToldToGo` in `internal/node`.
