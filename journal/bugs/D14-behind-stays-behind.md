# D14: a region that falls behind stays behind

**Status:** open.

**Found by** a model's reading of this journal ([scale](../scale.md), [quick-recovery](../quick-recovery.md)).

**How it shows.** In a simulated flood of ten times its capacity, a shard falls 190 s behind. On separate machines a region never recovered at a load that it had just carried.

**Cause.** Nothing is refused until a shard is 10 cuts behind, and the backlog then drains slowly (`edge/shard/pace.go`). Refused batches are thought to break traces, which makes each span dearer.

**Tests.** Expected to fail: `TestAFloodLeavesDataUnderThreeMinutesOld` in `internal/edge/shard`. No test shows the collapse of throughput, which needs real CPU.
