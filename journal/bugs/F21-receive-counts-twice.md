# F21: a service's first messages count twice across a seal

**Status:** fixed.

**Found by** an independent test of the fixes to calls, run by a model.

**How it showed.** Ten first messages from a topic showed as 20 when their consumer spans came in a later model than their `receive` spans. A new version's empty polls counted as messages until its first consumer span.

**Cause.** A `receive` span stands for a message only if its service has no consumer spans. The center decided that when it applied the model, and then threw away which calls it had counted so. Nothing could correct them later.

**Fix.** Such calls are kept in rows of their own, with the callee's version. A query leaves a row out if that version had a consumer span for the topic on that day or the next. The evidence is the table of deployments, which the sums already had.
Whole days make the verdict the same for any range and any stored step. No join withdraws a `receive` any more: a consumer span under it is evidence like any other.

A new version's `receive` spans do not count if another version has had both kinds of span. An earlier guess asked only whether another version had consumer spans, and so lost the edge of a service that moved to a library with only `receive` spans.

| Option | Why not |
|---|---|
| Never count a `receive` span | A service that has no other spans would lose its edge from the topic |
| Count only `receive` spans, once a service has them | One poll can bring many messages or none, so every window would be wrong, not only the first |
| Leave out as many consumer spans as `receive` spans have counted | It guesses which belong together, and empty polls would hide real messages |
| Let a join withdraw the `receive` span above a consumer span | This was the first fix. Nothing ties the two if the consumer span starts a trace or is under its producer |
| Write negative rows when the first consumer span comes | Applying would read a day of sums, and must then know that it is the first, on whichever node it runs |

**Cost.** A query that meets such rows reads one small block of each of two days' files. Others pay nothing.

**What spans cannot show.** A service that has never had a consumer span looks the same whether its polls were empty or it has no such spans. Its polls count until the first one comes.
A version that drops its consumer spans and keeps its `receive` spans had no edge from the topic for a day, until [F32](F32-dropped-consumer-spans.md).

**Tests.** `TestFirstMessagesCountOnceThoughTheirConsumersAreElsewhereAndLater`, and those in `internal/center/polls_test.go`.
