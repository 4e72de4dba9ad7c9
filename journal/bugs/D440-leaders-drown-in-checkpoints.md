# D440: after a rolling restart, each leader ran out of memory on the checkpoints

**Status:** fixed. The fix has not run on the machines that showed it.

**Found by** a run on separate machines: 83 edges of one core and 2 GiB, at 1.5 million spans/s, restarted in turn every 3 s.

**How it showed.** The region took nothing from two minutes after the first restart. Five minutes after the last, its window was still not committed, and there had been dozens of leaders.

**Cause.** Checkpoints stood in for about 76 tenures. The leader answered for all of them at once: it read each one's fingerprints in one piece, to store them under their own name.
The store asks further holders if a read is slow, so each came up to three times. Leaders had 0.4 to 1.7 GB of such answers in memory, lost their leases, and the next did the same.
Release 1672ed94 has the same code. The simulation's fingerprints are too small to show it.

Two more things slowed the region. The few edges that still had shards seemed to be far behind the others, and so kept measuring their speed.
And an edge that had just started seemed idle, so it could be given one replay after another, each with all writers' dictionaries.

**Fix.** An edge that is chosen by a hash answers for each checkpoint, and another if that one fails. An edge answers for one at a time, and reads 1 MiB at a time. A new leader asks the same edges, and finds their answers ready.
No speeds are measured while a checkpoint stands in. No edge gets a third tenure for each shard that it wants while another has fewer.

**Tests.** `TestNoNodeAnswersForManyCheckpoints`, `TestAnotherNodeAnswersForACheckpointIfOneFailsOrHangs` and `TestNoNodeGetsAThirdTenureWhileOthersHaveOne` in `internal/edge/leader`, and `TestANewLeaderCommitsFromCheckpointsAlone` in `test/sim`. None measures memory.
