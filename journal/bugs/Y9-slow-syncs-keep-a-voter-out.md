# Y9: with slow syncs, a voter could not join

**Status:** fixed.

**Found by** an independent test of slow disks, run by a model.

**How it showed.** Every sync took 200 ms longer. The region worked on, but a voter that was restarted had not joined after 100 s.
On a starved machine, `tracefold voters add` failed with "context deadline exceeded". That is the only way in which we could make `TestVotersChangeUnderLoad` fail:
in 4 of 4 runs that shared one busy core, and in none of 64 others.

**Cause.** A report on a voter must be ready within a second, so its proof of a quorum had 500 ms. That limit sat in the function that reads etcd, so admitting a voter, catching up and changing the list had it too.
A linearizable read waits for the syncs before it.

**Fix.** Those reads have the 5 s of any call. A report still waits only 500 ms, but its proof goes on, and one that passes late serves the next survey (`coord/proof.go`).
An admission needs two commits, so each one that runs out of time makes the next try longer.

**What we did not choose.** A report could give the leader's own opinion, with no proof. But a leader that has just lost its followers would then keep them waiting for 5 s before they start the group anew.

**Result.** The voter is ready after about 30 s, and with syncs of 400 ms after 96 s.

**Tests.** `slow/slow_syncs_keep_a_voter_out` in `test/cases`, which failed before, and `TestASlowQuorumIsReportedAndALostOneIsNot` in `internal/node/coord`.
