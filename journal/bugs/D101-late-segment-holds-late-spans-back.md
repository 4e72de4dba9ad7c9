# D101: a segment that was recovered a second late held back late spans

**Status:** fixed.

**Found by** `TestRegionThatLosesAllItsEtcdDataCountsItsSegments`, which failed once in CI, and in the same way in one of 20 copies on an overloaded machine. The nodes' logs are from that copy.

**How it showed.** After a region lost its etcd data, a few spans of one window were still missing when the test made its last check. Every window said that acknowledged data might be away. A later model had the spans.

**Cause.** The leader took over the old fingerprints, but did not record that it had. When another segment was recovered, it found no more fingerprints to take over, and concluded that it had none.
It then [set new late spans aside](A24-model-with-replayed-and-new-data.md) for some windows. [D102](D102-recovered-segment-closed-short.md) could make it begin that again, 20 s later.

**Fix.** The region's state has `Inherited`, the period whose segments the fingerprints cover. It is a period and no flag, since a region that goes back to this state later must not trust it for newer segments.

**Tests.** The tests in `test/sim/lost_etcd_test.go` require that a region which has its fingerprints sets nothing aside.
A random form of them, with a slow etcd, a crash in a commit and edges that return in turn, failed on 70 of 100 seeds before D100 to D103 were fixed, and on none of 60 afterwards.
