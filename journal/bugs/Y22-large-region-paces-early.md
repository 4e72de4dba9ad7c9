# Y22: a region of over three edges paced a backlog before the stated bound

**Status:** fixed. It is what the fix of [Y21](Y21-modest-backlog-is-paced.md) left.

**Found by** the model that fixed Y21, from the code.

**How it showed.** With 30 edges that all got spans of the same rows, backfill was paced from 25,000 pairs of a row and a late window. Senders were told to retry, and the window was marked.
Release c298602d counted only operations, and so took a backlog with many routes at once.

**Cause.** A node could not tell which of its pairs the others had too.

**Fix.** A node that has used up its share sends the leader one pair in 64, chosen by hash. It gets another share while the union of those samples stands for fewer pairs than the bound. Pairs of operations are treated likewise.

We first meant to put the size of the union into each cut. But a backlog arrives within a cut or two, so a node would either have refused it while it waited, or have had no bound meanwhile.

**Cost.** A request with backfill waits for one call to the leader for each share, and for a second at most. Without an answer the node keeps to its share.
If each pair reaches only one node, a model can have about a million, where it was 750,000.

**Tests.** `TestAModestBacklogIsNotPacedInALargeRegion` and `TestARegionsBackfillIsBoundedHoweverItIsSpread` in `internal/edge`, and `TestOneEdgeOfManyTakesAModestBacklog` in `test/sim`.
