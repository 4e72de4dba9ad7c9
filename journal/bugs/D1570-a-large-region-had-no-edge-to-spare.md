# D1570: a large region's largest slots and its replays ran beside shards

**Status:** fixed.

**Found by** the sixth to eleventh [runs on separate machines](../where-the-time-goes.md), of 83 one-core edges at 1.5 million spans/s.

**How it showed.** The median slot took 5 s to merge and the largest 24 to 48 s, on edges that logged that nearly all of their 2 GiB was in use. In a rolling restart, each commit that found an edge away started several shards again.

**Cause.** Every edge but the voters and the leader had a shard, 25 of them with four partitions and 52 with three. A large slot takes 2.7 s of CPU, but 850 MB, and beside a shard that left the garbage collector most of the core.
A replay went to an edge that had a shard already. And with 76 edges in place of 77, evening out changed the sizes of three more shards, each of which then learned all dictionaries again.

**Fix.** A region of over 48 edges with partitions has as few shards as the size of its largest allows, and one edge in sixteen has none. Those merge the largest slots, and take over whole shards. [The journal](../many-small-edges.md) has the figures.

**Cost.** More shards have the largest size. With 64 to 67 such edges, that size is five partitions where it was four, and there are like bands at other sizes.

**Tests.** `TestARollingRestartOfALargeRegionStartsNoTenureButThatOfTheNodeThatStops` in `internal/edge/leader`, and `TestEachOwnerBeginsWithOneOfTheLargestSlots` in `internal/edge/merge`.

**What it first broke.** A model-run tester of large regions found that with 49 workers, one absence started 58 tenures: the region went from 43 to 48 and back. A region now counts as large for as long as it has a node for each tenure of a large one. The test of rolling restarts has that size, and fails without this.
