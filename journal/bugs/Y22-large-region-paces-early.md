# Y22: a region of over three edges paces a backlog before the stated bound

**Status:** open. It is what the fix of [Y21](Y21-modest-backlog-is-paced.md) left.

**Found by** the model that fixed Y21, from the code.

**How it shows.** With 30 edges that all get spans of the same rows, backfill is paced from 25,000 pairs of a row and a late window, or 8 windows of each row. Senders are told to retry, and the window is marked.
Release c298602d counted only operations, and so took a backlog with many routes at once.

**Cause.** A node cannot tell which of its pairs the others have too. Nodes would have to report a sketch of their pairs, and the leader would have to put the size of their union into the cut.

**Tests.** Expected to fail: `TestAModestBacklogIsNotPacedInALargeRegion`.
