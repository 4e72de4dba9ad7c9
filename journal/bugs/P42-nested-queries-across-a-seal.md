# P42: two queries count as one call if a seal separates them

**Status:** partly fixed: what only their libraries, statements or times show is open.

**Found by** reading the fix to [P17](P17-callback-query-not-counted.md), which left it with a note.

**How it shows.** A database query has another under it, and the two spans come in different models. The service graph then has one call where it would have had two, and the answer has the note `queries-merged`. Counts of spans are right.
The worst case was a cursor that stayed open across a seal, with a callback and a query for each row. All of those counted as one call.

**Cause.** A shard tells a callback's query from a driver's span by comparing the two spans. Across a seal only the center sees both, and it has only their rows and windows.

**Fix.** The center now has the one further rule that needs no more than that: a query stands for only the first of the queries under its internal spans. So the cursor's count is at most one too low.

**What is left.** The two still count as one if only their libraries, their statements or their times within a window tell them apart. So do a mapper's several queries, if they are directly under it.
The spans could tell, so this is no limit of the data. None of these ways was built, and their costs are by arithmetic:

| Way | Why not |
|---|---|
| Keep each database span's times and hashes of its library and statement with its key, and ship those of each fragment's queries | It would be exact. But no shard can know which query will have a child elsewhere, so every database span's key would grow from 8 bytes to about 20, in three copies. Each late query, nearly always under a server span, would take about 25 more bytes of the link. It changes four formats |
| Make the library a hidden dimension of every database row | It decides most cases, at little cost. It changes every such row, and leaves the cases that statements and times decide |
| Let a shard remember the queries whose parents have not come | It decides nothing if the parent came first, or after a restart. [One index](../one-index.md) removed such memory for that reason |
| Take a query that comes later than its parent for a callback's | A sender's retry would make a driver's span a second call |

**Tests.** `TestALongQuerysCallbacksCountAsIfItWereNotCut` in `internal/center`. Expected to fail: `TestWhatTellsTwoQueriesApartSurvivesACut` there.
