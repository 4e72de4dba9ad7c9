# W150: one query counts once for each of its driver's steps

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** With GORM over otelsql, 100 queries with 20 failures counted as 500 with 100, with no mark. Those 100 were the driver's harmless attempts to skip preparing. c298602d was right.

**Cause.** The fix of P17 took a mapper to have several queries unless exactly one child had a statement. Then every child counted, and the mapper did not.

**Fix.** A shard groups a mapper's steps into queries. Another statement begins a new one, and so does a step that is taken again. With one query the mapper counts. With several, each one's last step with a statement does, and a mapper that alone failed stands for the last.

**Wrong at first.** Spans with an operation and no text were grouped by the operation alone, which merged the queries of several tables. They now go by their names too. And a step that closes a statement stood for its query, which hid a failure.

**Found on the way.** Folding could drop a shard's findings from a row and keep its peer, so that calls were miscounted with no flag. The findings now go last.

**What is left.** Several queries that are fitted apart from their mapper are part of [W31](W31-layers-in-different-pieces.md).

**Tests.** "a mapper whose driver traces each step" and "a mapper with three queries in steps", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
