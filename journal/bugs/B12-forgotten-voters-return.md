# B12: forgotten voters that come back form a second group

**Status:** open. For a region it is a regression: 2416ff7 kept them out.

**Found by** an independent test of the fixes to voters, run by a model.

**How it shows.** Voters 2 and 3 died, the voters were changed and both were forgotten. Their machines came back unchanged, became ready and acknowledged spans. About 60% of every later window was lost, marked as a restore (3 runs of 3). At a center, regions delivered to the second group (4 of 6).

**Cause.** By reading: `coord/report.go` takes a voter with another list for absent, even if it serves a later opening.

**Tests.** Expected to fail: the script `voters/former_voters_return` in `test/cases`.
