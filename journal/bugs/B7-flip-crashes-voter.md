# B7: a flipped bit crashes a voter

**Status:** open.

**Found by** an independent test of disk faults, run by a model; also a model's reading of this journal ([voter-recovery](../voter-recovery.md)).

**How it shows.** A bit in a branch page gave `fatal error: fault` 90 times in 90 s. The log did not name the file.

**Cause.** The check at the start guards one goroutine against faults, and bbolt reads the mapped file in others (`node/coord/inspect.go`).

**Tests.** Expected to fail: the script `disks/flip_crashes_every_start` in `test/cases`. No test shows the crash of a running voter.
