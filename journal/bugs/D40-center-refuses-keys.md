# D40: a region stayed with a center node that refused its keys, so no call was joined

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** With one center node able to send only 1 Mbit/s, spans showed in time, but calls between regions were 377 s behind, and rising. They were marked.

**Cause.** The node could store a region's small models, but not its larger answers to the asks for keys. Only a refused window moved a region, so it sent the same answer to the same node for good. Reserves and real traces had the same fault.

**A wrong guess.** That node was the keeper too, and the first reading blamed that role. But its steps logged no error, and the edge's log had the refusals. With a slow keeper that did not take that region, calls were 47 s behind at worst.

**Fix.** Once a center node has refused every call of one of the lane's routes for 15 s, the shipper moves to the next (`link/refusals.go`), and ignores advice for 30 minutes.
It moves only between windows and within the bound on advised moves, so that windows still cross if every node refuses. In the same test, with a keeper that also gives way when its steps fail, calls were 88 s behind at worst.

**Cost.** If all refuse, up to nine new sessions, and then one in 5 minutes. Each ends the lane's calls that are under way.

**Tests.** `TestARegionLeavesACenterNodeThatKeepsRefusingItsLane` in `internal/link`. `TestBriefRefusalsMoveNoRegion` and `TestWindowsCrossWhileEveryCenterNodeRefusesTheLane` guard against moving too much.
