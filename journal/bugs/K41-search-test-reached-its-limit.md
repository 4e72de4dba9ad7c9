# K41: a test of search passed only if a kill lost some orders

**Status:** fixed.

**Found by** a full run, in which `TestASearchFindsNothingByAKeyThatOneEdgeDrops` waited in vain.

**Cause.** It sent 100 orders, killed an edge, and waited for a search with `limit=100` to finish. The kill usually lost the orders that the ring had yet to write. If it lost none, the search stopped at its limit. With every order written first, it failed 10 of 10 runs.

**Fix.** The limit is higher. The test also waits until the rings have every order, and then wants all of them after the restart, where it wanted a quarter. It passed 10 of 10 runs.

**Tests.** That test.
