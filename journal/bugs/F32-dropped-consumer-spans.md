# F32: a service that drops its consumer spans loses its edge for a day

**Status:** fixed.

**Found by** reading the fix to [F21](F21-receive-counts-twice.md), which left it.

**How it showed.** A service had both `receive` spans and consumer spans, and then only `receive` spans, under the same version or a new one. For a day it had no calls from its topic, and no answer said why.

**Cause.** The center took such spans for empty polls. But by the semantic conventions a `receive` span says whether it brought anything: it has `messaging.batch.message_count`, or one message's id or offset. That fact was not in its row.

**Fix.** A shard puts it there. For a model in which a version has `receive` spans and no consumer spans:

| The `receive` span | Result |
|---|---|
| Says that it brought no message | Never a call. Before, it counted if its service had no consumer spans |
| Says that it brought some | A call, at once. A later consumer span of that version makes it void, since it may be that message's. So do consumer spans that came alone in the five minutes before |
| Says neither, and its version has had consumer spans within a day, or is new beside one that has both | No call, and the answer has the note `polls-uncounted` |

A call that is made void after its version has had consumer spans gets that note too.

Queries judged polls by whole days, so the morning's consumer spans would have made the afternoon's polls void. These polls now carry the date of their model, and so do the first consumer spans after them.
No other row has a date, so those still compact.

**What spans cannot show.** If a `receive` span says nothing of its messages, an idle consumer and one that has dropped its consumer spans send exactly the same spans.
Counting them would invent traffic for every idle consumer, which is the common case. So we do not, and say so.

| Option | Why not |
|---|---|
| Count polls again after some minutes without a consumer span | Every quiet topic would show invented messages |
| Make the message's id a source of dimensions at intake | Every messaging span would pay for it, and few are `receive` spans |
| Let a consumer span void only the polls of the last few minutes | A message that takes half an hour to process would count twice |

**Wrong at first.** The count was compared as text, which the tests had sent, so a real SDK's integer 0 passed for a message. A run on real processes showed that.
An independent check, run by a model, found it too, and two more cases:

- **A `receive` span of the kind consumer,** as the conventions had it up to 1.27, counted as a message even if it was empty. It is now a poll like any other, unless it has children or a parent elsewhere.
  Then it counts as before, since consumer spans under it are nested and count for nothing. If a seal cuts its children off, it passes for a poll, and the join lets them count in its place.
- **In the model in which consumer spans cease,** the later polls were left out with no note. A model with more full polls than consumer spans now gives the note.
  Counting the difference was considered. For a service that skips some messages, each minute's would count and then be made void by the next.
  And a healthy consumer would get a dated row, which never compacts, whenever a seal fell between a message's two spans. So that one model's count was low until [F33](F33-polls-where-consumer-spans-cease.md).

**Cost.** A shard looks up one byte for each span, and reads the attributes of `receive` spans.

**Tests.** Those from `TestAServiceThatDropsItsConsumerSpansKeepsItsEdge` on in `internal/center/polls_test.go`, and `TestAPollsCountOfMessagesIsReadAsANumber`.
