# D15: edges that are killed in turn stop all commits

**Status:** open.

**Found by** a model's reading of this journal ([chunks-and-owners](../chunks-and-owners.md), [fault-check](../fault-check.md)).

**How it shows.** One of six simulated edges is killed every 8 s, and a window is still pending after three minutes.

**Cause.** A shard's state has no copy, so each death replays from the last commit, and the next death comes before that is done.

**Tests.** Expected to fail: `TestEdgesThatAreKilledInTurnStopNoCommit` in `test/sim`. No test shows the pause of intake after two faults.
