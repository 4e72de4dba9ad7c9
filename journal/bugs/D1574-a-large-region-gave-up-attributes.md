# D1574: services of a large region gave up their attributes for an owner's bounds

**Status:** fixed.

**Found by** the sixth and eleventh [runs on separate machines](../where-the-time-goes.md), of 83 one-core edges at 1.5 million spans/s.

**How it showed.** In each window, 12 to 31 services were flagged `attributes`. In a benchmark of that window's merge, the three busiest were flagged `attribute counts`.

**Cause.** There were two, both in what a slot's owner may hold.

- Each writer spells out the first 160 values of every key in a window, since it cannot know that the key is an id. With 83 writers, a usual slot had 125 MB of words by the owner's count, against about 20 with three. The bound was 192.
- Each span was charged for the columns that it needs while its service is counted, though services are counted one at a time. That was nearly half of the charge.

**Fix.** From 16 to 48 shards the bound on words doubles, and what they use of that is taken from the bound on spans. Only the costliest service is charged for its columns.

**Cost.** The bounds add up to what they did, but a slot at them now really uses more of that.

**Tests.** `TestTheIdsThatManyWritersSpellOutCostNoServiceItsAttributes` and `TestOnlyOneServiceAtATimeIsChargedForBeingCounted` in `internal/model/values`.
