# A7: intact segments are never read again

**Status:** partly fixed: copies under a node's new id count, and the case `disks/lost_state_loses_segments` passes.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md), [voter-recovery](../voter-recovery.md)).

**How it shows.** A region of one node restarted without `coord/state` and lost 4,420 of a window's 7,160 spans. Losing all etcd data does the same. By reading, so does a start by two voters when only the third has the spans.

**Cause.** Segments are reached only through their records in etcd, under the id that their holder had. Nothing reads a segment that has lost either.

**Tests.** Expected to fail: `TestSegmentsOutliveTheRegionsEtcd` in `test/sim`. No test shows the start by two voters.
