# B8: a restore of both ends is not noticed

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md)).

**How it shows.** A window that had shown 580 spans showed 480, unmarked.

**Cause.** A restore is told by the creation times of files (`node/coord/state.go`). The first release's lock file still passes, and snapshots keep all such times.

**Tests.** Expected to fail: the script `operator/restore_unnoticed` in `test/cases`. No test shows device snapshots.
