# G17: a change of voters with no fault marks earlier windows for good

**Status:** open. It is a regression since 2416ff7.

**Found by** an independent test of the fixes to voters, run by a model.

**How it shows.** Three voters became one, and the nodes were started 10 s apart. Counts were exact, but 21 of 22 windows said that data may be lost (2 runs of 2).

**Cause.** As in B14.

**Tests.** Expected to fail: the script `voters/change_marks_a_day` in `test/cases`.
