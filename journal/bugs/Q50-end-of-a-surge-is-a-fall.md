# Q50: the end of a surge was listed as a lasting fall in traffic

**Status:** fixed.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** Three regions had over twice their traffic for twelve minutes. The overview then listed "1.0/s → 1.0/s" as still going on, in place of the surge. The service's page had both, and often with different regions.

**Cause.** It is [I21](I21-recovery-is-a-surge.md) the other way round: the windows after the surge were a fall from its level.

**Fix.** A fall is left out if it begins where a surge ends, in any region, and keeps over half of the traffic from before that. Of 200 drawn surges to three or ten times the traffic, all were listed with a fall before, and none is now.

**Not chosen.** I21's rule would pass over any fall to the level at which the history began. That would hide a real one after traffic has grown slowly.
So a rise that is just too small to be listed can still have its end listed, if by chance that halves the traffic. Its figures are true.

**Tests.** `TestTheEndOfASurgeIsNoFall` in `internal/center/webui` failed before. `TestAServiceThatASurgeBringsDownIsListed` guards the other side.
