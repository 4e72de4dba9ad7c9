# D1575: a large region fetched and read its slots twice in every window

**Status:** fixed.

**Found by** the eleventh [run on separate machines](../where-the-time-goes.md), of 83 one-core edges at 1.5 million spans/s.

**How it showed.** The last offer came 21 to 33 s after the seal, and the last body 18 s after that.

**Cause.** Such a region's model always passes a quarter of the link, so every plan trims its large services. An owner let go of a slot once it had offered it, and had no room to hold its chunks. So it fetched them again, and read them again.

**Fix.** With over 32 shards, the last slot that a node has merged stays in memory until another needs that, or the node is short. An edge without a shard also holds six times as many chunks, so it can fetch a large slot before the seal.

**Tests.** `TestInALargeRegionTheLastSlotOfEachOwnerIsMergedOnce` in `internal/edge/merge`, and `TestAMergerThatStaysLoadedGivesTheSameFileWithoutItsParts` in `internal/model`.
