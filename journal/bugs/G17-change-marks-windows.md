# G17: a change of voters with no fault marks earlier windows for good

**Status:** fixed. It was a regression since 2416ff7.

**Found by** an independent test of the fixes to voters, run by a model.

**How it showed.** Three voters became one, and the nodes were started 10 s apart. Counts were exact, but 21 of 22 windows said that data may be lost (2 runs of 2).

**Cause and fix.** As in [B14](B14-stale-outlived.md): the kept voter opened alone, and so was marked for good.

**Tests.** `TestAVoterThatStoppedLastStillWaitsForTheFormerOnes` in `internal/node/coord`.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
