# P17: a callback's query is not counted

**Status:** fixed.

**Found by** reading the fix to [P12](P12-more-calls-counted-twice-or-merged.md), which caused it.

**How it showed.** A query ran a callback, and the callback made another query to the same database. The service graph had one call, not two, and a failure of the second was missing.
A mapper's call that sent three queries also counted as one. Counts of spans were right.

**Cause.** A database client under another may be a driver's span for a mapper's call, or a query of its own. Their rows are the same either way, so the center guessed: one way before P12, and the other way after it.
The spans mostly do tell, by their times, libraries and statements, which a model does not keep for each span.

**Fix.** The shard that has both spans compares them, and puts its verdict in the inner span's row.

| The inner span | Verdict | Judged by |
|---|---|---|
| Begins and ends after the outer one | Another call | The shard. Across a cut, the center sees it if it ends in a later window |
| Is under an internal span, and its name has another SQL verb | Another call | The center, so also across a cut |
| Has the outer one's library, and either another library's span lies between them or their SQL differs | Another call | The shard |
| Is not the first of a driver's spans under a mapper's | Another call | The shard |
| Is directly under the outer one, or has its statement, or has another library and only those two libraries' spans between | The same call | The shard |
| Any other, or any that only a join puts under the outer one | The same call, and the answer has the note `queries-merged` | |

JavaScript's SDK rounds starts to a millisecond, so a driver's span can seem to outlast its mapper's. If both starts are whole milliseconds, it must do so by a millisecond.

**What spans cannot show.** Take a query, an internal span under it and a second query under that, all within the first one's time, with no telling name, library or statement.
A mapper with a pool gives these spans for one query, and a callback for each row gives them for two. No system can count both rightly, so we count one and say so.
Where a seal cuts the two apart, the spans may have told, but no shard saw both. That also gets the note. Deciding it would need the times of every database span on the link.

| Option | Why not |
|---|---|
| Count only the lowest database spans | A query with a callback under it would never count |
| Make the library a dimension of every database row | It changes all such rows for a rare case, and times decide more cases than libraries do |
| Trust different verbs without a span between | A mapper's `DELETE` may be sent as an `UPDATE` |

**Cost.** A shard climbs from each database client to its service's server span. It reads attributes only for a pair that it finds.

**Tests.** Those in `internal/center/callbacks_test.go`.
