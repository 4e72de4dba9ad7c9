# C11: data that was set aside after waiting a day counted at the wrong time

**Status:** fixed.

**Found by** `TestFrozenRegionThatWaitsForNodes`, which began to fail on 2416ff7 once its frozen data was a day old.

**How it showed.** 122 acknowledged spans counted in today's window and not in their own, and the mark for absent nodes was lifted.

**Cause.** Frames of 2a0b32d have no time of arrival, nor do those written just after a sleep. A shard knows only that they came between two cuts. When it set such records aside, it wrote the later cut as their exact arrival. Read again, they were over 24 hours late, which is a bad clock.

**Fix.** Records are set aside without a time of arrival if their two cuts are far apart.

**Cost.** None measured.

**Considered, or wrong at first.** The first guess was that the conversion of old cuts had lost the ranges' `Since`. A trace of the ranges showed it intact.

**Tests.** `TestRecordsThatWaitedADayKeepTheirWindowWhenSetAside` in `internal/edge/shard`, and the frozen test, unchanged.
