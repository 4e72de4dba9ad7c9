# A7: intact segments are never read again

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md), [voter-recovery](../voter-recovery.md)).

**How it showed.** A region of one node restarted without `coord/state` and lost 4,420 of a window's 7,160 spans. Losing all etcd data does the same. By reading, so does a start by two voters when only the third has the spans.

**Cause.** Segments were reached only through their records in etcd, under the id that their holder had. Nothing read a segment that had lost either.

**Fix.** Copies under a node's new id count. A holder also tells the keeper of the copies whose records may have been lost: those of an earlier epoch, and those that it linked under `kept/`
when a start passed over what it had seen. The keeper registers them again (`segment/recover.go`), with the arrival of their first frame, and they are cut like a segment that was stuck.

Nothing counts twice. Where etcd only went back, the fingerprints remove duplicates, and a copy older than they reach is not read. Where all is lost, the region's first cut begins at its oldest segment.
The windows from there on are committed empty, as in an outage, after any spooled models. The center drops those that it has, so the break falls at the first window that it lacks.
At first it showed old models only before a break and new ones only after it ([A10](A10-late-spans-after-restore.md)).

**Cost.** After a new epoch each node reads the first frame of each copy, and a segment that was dropped just before may be read again for nothing. The segment record has one more field.

**What that left.** The journal called this fixed, but a review found three kinds of data that were kept and never counted. All three count now, once.

| What turned up after a recovery | What happened | Now |
|---|---|---|
| A longer copy of a segment that had been closed with fewer holders | It was deleted, as a copy of a dropped segment | The keeper remembers how much it has read of each recovered segment, and registers it again for a longer copy. Fingerprints remove what was counted |
| A spooled model whose holders were away, or that former voters had passed over | It stayed on its disk, or was deleted | The leader spools it behind the sealed windows, and takes over its fingerprints |
| A second model of a window, or the center's own files of a window that it had found lost | It was stored and never applied | It counts as late data, unless it may [replay](../replayed-data.md) what is counted. A window that had only its sums gets its model back |

We first compared the copies by what each claims to hold. Until a copy is verified, that includes its file's padding, so the short copy hid the long one. It is the synced length now.

Two things still stay uncounted, both marked. A copy that is older than the fingerprints reach goes to `segments.kept/`, since nothing can tell which of its spans were counted. And a segment that an operator gave up with `declare-lost` is not read if its node returns, which is [A25](A25-node-returns-after-declare-lost.md).

**Considered, or wrong at first.** To register the segments was not enough: the windows between the two chains were lost, and a lost window shows nothing.
A mark in etcd of each writer's last dropped segment would spare the second reading, but needs a key for each run of each node.

**Tests.** `TestSegmentsOutliveTheRegionsEtcd` and `lost_records_test.go` in `test/sim`, `TestRegionThatLosesAllItsEtcdDataCountsItsSegments` in `test`, and the case `disks/lost_state_loses_segments`.
The start by two voters is simulated, by deleting records.
For what turns up later: `takeover_test.go` in `test/sim`, and `writers_test.go` in `internal/center/ledger`.
