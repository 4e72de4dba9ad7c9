# D11: a leader that could not reach two edges kept the lead

**Status:** fixed.

**Found by** an independent test of faults, run by a model.

**How it showed.** The two went on acknowledging. Data was 207 s old after 210 s, and segments in doubt grew by 3 a second.

**Cause.** Segments on both could be neither measured nor closed, and a leader resigned only when most voters were silent.

**Fix.** It resigns when data has waited 20 s while a live node does not answer it, at a moment when no window waits for its commit.

**Cost.** If no node reaches all others, the role moves on every 20 s to two minutes, and data on nodes that no leader reaches stays marked. The former leader's shard still waits for the two now and then: in the case the region refused 336 of 2,606 requests, and data was at most 52 s old.

**Tests.** `TestALeaderThatIsCutOffFromTwoEdgesGivesWay` in `test/sim`; the case `faults/leader_cut_from_two`.
