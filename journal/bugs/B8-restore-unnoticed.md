# B8: a restore of both ends was not noticed

**Status:** partly fixed: it is open for snapshots of every device.

**Found by** an independent test of the operator's tools, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md)).

**How it showed.** A window that had shown 580 spans showed 480, unmarked.

**Cause.** A restore is told by the creation time of a file. The first release recorded that of the lock file, which a restore in place leaves alone.

**Fix.** The upgrade replaces the lock file. What is left: snapshots of every device of both ends keep all such times, and no node remembers more. To them that is a power cut, so only a witness outside the installation could tell.

**Cost.** None.

**Tests.** `TestAStateOfTheFirstReleaseThatIsPutBackIsACopy` in `internal/node/coord`. Expected to fail: `TestASnapshotOfEveryDeviceIsNoticed`.
