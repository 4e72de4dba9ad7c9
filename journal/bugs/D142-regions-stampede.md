# D142: regions moved from one busy center node to the next, and overloaded each

**Status:** fixed.

**Found by** [the run with twelve regions](../whole-fleet.md).

**How it showed.** Two of five nodes fell behind. Minutes later, six regions were at one node while others had idle cores. Data reached 19 minutes old, and the backlog outlasted the load by over 15 minutes. No loss was seen.

**Cause.** A shipper waits 78 s for a delivery, and then tries again. If the node finished meanwhile, it had dropped the upload, and refused the second try. If it had not, it refused after another minute.
After any refusal the region went to the next node, and sent its backlog again. Both nodes then decoded the same model. With four models at once, Go's collector took a third of a node's CPU.
A region also went home only one node at a time, and delivered a window at each.

**Fix.** A region stays after the first kind of refusal. It also stays, for about six minutes, with a node that says that it is decoding models. It passes the nodes that are not its home before it sends them anything.
A node of four cores decodes three models at once, not four. The making of a block waits for new models, for a time that follows its own models' size.

**Cost.** A node that hangs while it decodes keeps its regions for six minutes, where it was a little over two.

**Not measured.** These changes have not run at the fleet's size, and only staying has a test of its own. A center that is too small still falls behind.

**Tests.** `TestARegionStaysWithABusyCenterNodeButLeavesAStuckOne` in `internal/link`.
