# E11: a voter that was expelled for its certificate panicked at every start

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model. It came with the fix of [E10](E10-two-withdrawn-voters.md).

**How it showed.** Two of three certificates were withdrawn, and one of those hosts came back with a new one. It died with "removed all voters" at each start, and the region stayed down.

**Cause.** Its log ended with its own removal, and was as long as any, so it opened the group. etcd never takes a member's id back, so the forced new cluster removed the others and had nobody left.

**Fix.** Such a log is written again under a new member id, which etcd then adds (`coord/lone.go`). The old one is held aside until that is on disk.

**Considered.** Ranking such a log last would lose what only it and an absent voter had confirmed. Cutting the removal off would lose the entries after it.

**Cost.** None in any other opening.

**Tests.** `TestAVoterWhoseLogEndsWithItsRemovalOpens` in `internal/node/coord`, which panicked before. No test crashes the node in the middle of the rewrite.
