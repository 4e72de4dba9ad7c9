# D14: a region that fell behind stayed behind

**Status:** fixed in simulation. See what was not checked.

**Found by** a model's reading of this journal ([scale](../scale.md), [quick-recovery](../quick-recovery.md)).

**How it showed.** In a simulated flood of ten times its capacity, a shard fell 190 s behind. On separate machines a region never recovered at a load that it had just carried.

**Cause.** Nothing was refused until a shard was 10 cuts behind and had worked for 15 s, however much those cuts held. The backlog then drained by a fifteenth a minute (`edge/shard/pace.go`).

**Fix.** A backlog of 50 s of work sets a limit at once, if 5 s of steps have been timed. What is over 90 s drains within about two minutes. Both go by the time of the steps alone, so a wait for another node starts neither.
The same flood now leaves the shard 90 s behind, or under 60 s if it was at work before.

**What we tried.** To judge the long backlog by the node's speed with its waits made the limit swing during long merges, and fall to 0.6 of capacity.

**Cost.** A burst is refused up to 15 s sooner. A region with a very long backlog takes up to half of its speed less.

**Not checked.** The collapse on separate machines was not run again. Refused batches are thought to break traces, which makes each span dearer. The limit now goes on falling with the backlog, but no test shows that this ends it.

**Tests.** `TestEveryMinuteOfAFloodTakesHalfAsMuchAgainAsTheCapacity` and `TestALongBacklogIsShortAgainWithinThreeMinutes` in `internal/edge/pace`.
