# K5: a simulation with a hung disk stopped for good, now and then

**Status:** fixed.

**Found by** a model's run of `go test ./test/sim`, which timed out after 20 minutes.

**How it showed.** `TestAReplayGoesRoundADiskWhoseReadsHang` never ended in 3 runs of 54.

**Cause.** Two owners asked for the same range. One hung in the disk, and the other waited for it in `sync.OnceValues`. A simulated clock does not move while a goroutine waits on a mutex, so the disk was never mended. A real clock is not affected.

**Fix.** They wait on a channel (`once` in `edge/shard/slices.go`). The test is unchanged, and passed 132 runs of 132.

**Cost.** A channel for each range that is split.

**Tests.** `TestTimePassesWhileTwoOwnersWaitForASplit` in `internal/edge/shard`, which timed out before.
