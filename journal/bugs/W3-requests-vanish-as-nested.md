# W3: requests and their failures vanish as if they were nested

**Status:** fixed.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it showed.** 40 requests with 8 errors counted as 4 with none, and 50 messages with 10 errors as 5 with none.

**Cause.** Nesting went by kinds alone, in two copies of the rule. The row of a consumer span did not say that it only receives.

**Fix.** A shard marks a server or consumer that began after the one above it had ended. Across a cut the center compares the two stamps, which lists of cut calls now keep (version 4, 4 bytes more for each end).
A request that began after its parent's tree gets a key in place of a claim, since a claim has no stamp. A `receive` of the kind consumer nests no message of a topic, and is no request once a consumer span is under it or beside it.
Searches, timelines and values use the one rule in `model/call`, and `Kind.Nested` is gone.

**Wrong at first.** Comparing times as they were sent split 81 requests of the astronomy shop's capture in two. JavaScript's SDK rounds a start to a millisecond, so an inner span can seem to begin after a short outer one.
Allowing for that only where starts are whole milliseconds failed on a replay, which moves them. The Zipkin capture has unfinished spans without a duration, which showed the same way. Across a cut we first took the likelier reading of two stamps, which split nested spans that outlast their parents. It now takes only a certain one; see [W31](W31-layers-in-different-pieces.md).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `field/leaked_context_requests` and `field/consumer_receive_batch` in `test/cases`.
