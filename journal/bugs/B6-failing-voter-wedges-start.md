# B6: a voter that fails after opening keeps the others from starting

**Status:** open.

**Found by** an independent test of disk faults, run by a model.

**How it shows.** The voter with the best log had a flipped bit, or its raft port was taken. Under a supervisor it came back every 2 s, and the region took nothing.

**Cause.** It records its opening as sound before etcd has started (`node/coord/voter.go`), so it outranks the others, and each return resets their wait.

**Tests.** Expected to fail: the scripts `disks/flip_wedges_start` and `disks/bad_voter_wedges_start` in `test/cases`.
