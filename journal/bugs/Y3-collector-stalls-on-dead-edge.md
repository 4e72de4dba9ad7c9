# Y3: one silent edge all but stops the shipped Collector

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** With one edge of three silent, it passed on 13% of its spans.

**Likely cause.** It has no keep-alive, so every third try waits out its timeout. A full edge's retry hint holds it up too.

**Tests.** `senders/collector_stalls_on_dead_edge` in `test/cases`.
