# F21: a service's first messages count twice across a seal

It was also reported as V4.

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service's first messages from a topic counted twice when a seal cut their traces, with no flag.

**Cause.** A service with no known consumer spans had its `receive` spans counted as a whole row, and no join could withdraw them.

**Fix.** Such a span is an open call, which a consumer span under it answers, in its piece or at a join.

**What spans cannot tell.** A `receive` span counts as a message unless its version of the service has had a consumer span for the topic within a day; see [three rules for the service graph](../service-graph.md).
The center decides that when it applies the model. If the first consumer span comes in a later one, in a trace of its own or under its producer, it counts too, and nothing ties it to the `receive` span. Ten such messages show as 20, as in 2416ff7.
From that model on, each message counts once. Empty polls before it count as messages for the same reason.

Rollouts no longer show it. A poll that states 0 messages never counts, and a new version is taken to be like one that has had both kinds of span, unless its `receive` span says that it brought a message.
`TestANewVersionsEmptyPollsAreNoMessages` is back for that.

No plain rule mends the rest, as the service may as well have gained its consumer spans only then:

| Option | Why not |
|---|---|
| Never count a `receive` span | A service that has no other spans would lose its edge from the topic |
| Count only `receive` spans, once a service has them | One poll can bring many messages or none, so every window would be wrong, not only the first |
| Leave out as many consumer spans as `receive` spans have counted | It guesses which belong together, and empty polls would hide real messages |
| Withdraw the `receive` spans of earlier windows when the first consumer span comes | This would be right. But a join corrects only the calls that a key leads it to, so it needs a new kind of correction, for whole rows of windows that may be rolled up already |

**The mark.** The call of a `receive` span says how it was judged, and the model that next has consumer spans of that deployment and topic says so. A query that takes such calls looks for that in the following day's sums.
So only the edges from that topic to that service are marked, a span that a join has withdrawn marks nothing, and old windows keep their mark without any memory at the center.
A consumer span that comes over a day later is taken for new instrumentation, as everywhere in these rules.

**Cost.** A query whose answer has counted `receive` spans also reads a small table of their services, for its range and the day after. That was not measured. Windows of earlier releases are not marked.

**Checked by another model,** which finds that the mark is not the whole fix. Consumer spans that end in the window of their `receive` spans count once if they come in its model, and twice if they come late, so the center has what it needs there.
The last option above would also be right. Only a service that gains consumer spans with no new version, and whose spans have no links, truly cannot be told.

**The end of it.** A `receive` span is a poll, and never received, so ten messages are ten polls and ten spans received, whenever they come. An edge whose number has polls in it has the doubt `received-differs`.

**Tests.** `TestAServicesFirstMessagesCountOnce`, `TestFirstMessagesAreReceivedOnceThoughTheirConsumersAreElsewhereAndLater` and the tests of `receives_test.go` in `internal/center`, and `remainders/new_version_polls_count` in `test/cases`.
`TestFirstMessagesCountOnceThoughTheirConsumersAreElsewhereAndLater` asks for the right number, and is expected to fail.
