# L152: the replacement of a group's only voter was ready before it had the data

**Status:** fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** In a center of two, the voter's machine was replaced. For about 10 s it was ready with no short files, while it had 1 file and the other node had 32. A script then replaced the other machine, as the manual allows, and all 8 earlier windows were lost.

**Cause.** Readiness waited only for the files that had names when the node started. The only voter took etcd's data with it, so the other node's files had none yet.

**Fix.** An empty node in a group without records asks each member that joins for its orphans (`store/nameless.go`). It is not ready until those have their names and copies, or until none has been named for a minute. They count as short meanwhile.

**Cost.** Such a node can be unready for a minute longer than it needs, if some orphans are of no further use. Each node of a new group asks each other once.

**What failed.** At first only the loop that watches the store's health asked, twice a second. The tester's script still lost the windows: it goes on as soon as the second node is ready, which is always within that half second. So `/readyz` now asks too.

**The limit.** Until the other node has joined, the new one cannot know that it exists, as in [M8](M8-first-voter-starts-alone.md). So the manual has the operator wait until every node is ready.

**Tests.** `TestAnOnlyVotersReplacementIsFilledOnlyOnceItHasTheOtherNodesFiles` in `internal/node/store` failed before.
