# D38: a region stayed with a center node that it reached only slowly

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** With the path to one of three center nodes at 128 kbit/s, data was 275 s old after 330 s, and rising. Nothing was lost, and no log named the cause.

**Cause.** [D27](D27-shipper-on-a-slow-path.md)'s race went from another edge to the same center node, so the link seemed slow for all. Nothing tried another center node for speed.

**Fix.** If the other edge loses, the shipper runs the same race itself, to another center node, and moves there if it wins (`link/race.go`).
It then ignores the center's advice for 30 minutes, which would lead it back as soon as its spool was empty. In the same test, data was 40 s old at worst.

**Cost.** On a link that is slow for all, twice the races; a region of one edge now has them too. A move sends the unfinished upload again. Regions may be dealt out unevenly for 30 minutes.
A slow edge and a slow center node at once look like a slow link, as each race changes only one end.

**Tests.** `TestARegionLeavesACenterNodeWithASlowPath` and `TestAdviceDoesNotLeadBackToASlowCenterNode` in `internal/link`.
