# W81: messages with only receive spans are lost after consumer spans that were elsewhere

**Status:** open. It is what the fixes of [F18+](F18+-mixed-consumers-lose-messages.md) and [F32](F32-dropped-consumer-spans.md) left.

**Found by** the tests that were written for those.

**How it shows.** A version of a service has had consumer spans that are under no `receive` span. For a day, its `receive` spans that state a message do not count in a window without consumer spans, or with under five of them. There is no mark.

**Cause.** Their consumer spans may still come, in traces of their own, and nothing would tie the two. It is [F21](F21-receive-counts-twice.md) the other way round.

**Tests.** Expected to fail: `TestAServiceThatDropsItsUntiedConsumerSpansKeepsItsEdge` in `internal/center`.
