# D9: every window is marked after a loss of disks

**Status:** open.

**Found by** an independent test of faults in a region, run by a model.

**How it shows.** With all nodes up and all spans counted, new windows were still marked after 207 s. No command or restart cleared it.

**Cause.** Only the old leader knew how long the lost segment had been (`edge/segment/keeper.go`). The new one neither cuts it again nor drops it.

**Tests.** Expected to fail: the script `faults/marked_for_ever` in `test/cases`.
