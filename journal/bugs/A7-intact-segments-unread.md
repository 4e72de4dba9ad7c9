# A7: intact segments are never read again

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md), [voter-recovery](../voter-recovery.md)).

**How it showed.** A region of one node restarted without `coord/state` and lost 4,420 of a window's 7,160 spans. Losing all etcd data does the same. By reading, so does a start by two voters when only the third has the spans.

**Cause.** Segments were reached only through their records in etcd, under the id that their holder had. Nothing read a segment that had lost either.

**Fix.** Copies under a node's new id count. A holder also tells the keeper of the copies whose records may have been lost: those of an earlier epoch, and those that it linked under `kept/`
when a start passed over what it had seen. The keeper registers them again (`segment/recover.go`), with the arrival of their first frame, and they are cut like a segment that was stuck.

Nothing counts twice. Where etcd only went back, the fingerprints remove duplicates, and a copy older than they reach is not read. Where all is lost, the region's first cut begins at its oldest segment.
The windows from there on are committed empty, as in an outage, after any spooled models. The center drops those that it has, so the break falls at the first window that it lacks.
It shows old models only before a break and new ones only after it.

**Cost.** After a new epoch each node reads the first frame of each copy, and a segment that was dropped just before may be read again for nothing. The segment record has one more field.

**Left.** An unsealed span that came late for a window before the break stays hidden (A10): the real test, whose senders are often late, lacked a few percent of the two windows before it, and nothing after. If only one holder is there when a segment is closed, a longer copy that turns up later is not used. Those windows are marked.

**Considered, or wrong at first.** To register the segments was not enough: the windows between the two chains were lost, and a lost window shows nothing.
A mark in etcd of each writer's last dropped segment would spare the second reading, but needs a key for each run of each node.

**Tests.** `TestSegmentsOutliveTheRegionsEtcd` and `lost_records_test.go` in `test/sim`, `TestRegionThatLosesAllItsEtcdDataCountsItsSegments` in `test`, and the case `disks/lost_state_loses_segments`.
The start by two voters is simulated, by deleting records.
