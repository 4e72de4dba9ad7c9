# D130: a discarded file could keep its third copy

**Status:** fixed.

**Found by** `TestTreesThatAPlanCoarsensDoNotKeepTheirRoom` in `internal/edge/merge`, which failed in 8 and in 4 of 100 runs on a busy machine.

**How it showed.** Trees that a plan had replaced still took room on one disk. Such a copy stays until its ticket expires. No data was lost, and no answer was wrong.

**Cause.** Staging a file returns once two copies are synced. If the file was discarded at once, the request to delete the third copy could arrive before that copy did.

**Fix.** A node remembers the last 4,096 files that it has discarded. When a copy of one arrives, it asks for the deletion again. The test then passed 200 runs of 200.

**Considered, or wrong at first.** `Discard` could wait for the third copy, but a slow node would then hold up a merge. The first new test stalled the third node's disk, and passed without the fix. The copy has to be delayed in the network.

**Tests.** `TestADiscardedFileLeavesNoCopyThatWasStillOnItsWay` in `internal/node/store`. It failed in 20 runs of 20 before the fix.
