# D19: some things only grow

**Status:** open.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([memory-budget](../memory-budget.md)).

**How it shows.** After 8 s of failed syncs, every segment of that time was kept for good, though all were counted. A hung disk costs about two threads a second.

**Cause.** Any segment of an earlier epoch is kept (`edge/segment/rpc.go`). Calls to a hung disk are given up, but never end.

**Tests.** Expected to fail: the script `disks/failed_sync_leaks_segments` in `test/cases`. No test shows threads, descriptors, segments in doubt and tables.
