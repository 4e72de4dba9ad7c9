# W81: messages with only receive spans are lost after consumer spans that were elsewhere

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** the tests that were written for those.

**How it shows.** A version of a service has had consumer spans that are under no `receive` span. For a day, its `receive` spans that state a message do not count in a window without consumer spans, or with under five of them. There is no mark.

**Cause.** Their consumer spans may still come, in traces of their own, and nothing would tie the two. It is [F21](F21-receive-counts-twice.md) the other way round.

**Fix.** The sums keep the spans that were left out, as rows that are no calls. An answer that would have them is marked unless a consumer span follows within 15 minutes.
If none has by then, the center stops trusting its memory, and such spans count again. So a service that drops its consumer spans has 16 marked minutes in place of a silent day.

**Cost.** A quiet service's newest window is marked while a message's consumer span has yet to end, and stays so if that takes over 15 minutes.

**What is left.** One consumer span clears all the `receive` spans of the 15 minutes before it, or of 75 in a roll-up. Their numbers cannot be compared, as one poll may bring many messages and one consumer span may process many.
Under five `receive` spans are also still left out beside another process's consumer spans. To mark those would mark most quiet services with several processes.

**The end of it.** Polls and consumer spans are counted apart. The edge has the doubt `polled-more` if clearly more polls state a message than the number has messages.

**Tests.** `TestAServiceThatDropsItsUntiedConsumerSpansIsMarkedUntilItsEdgeReturns` and `TestMessagesCountOrAreMarkedThoughOnlyAFewHaveConsumerSpans` in `internal/center`.
`TestMessagesCountThoughOnlyAFewHaveConsumerSpans` asks for the right number, and is expected to fail.
