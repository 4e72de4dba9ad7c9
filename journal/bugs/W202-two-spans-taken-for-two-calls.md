# W202: two client spans of one call can be taken for two calls

**Status:** partly fixed. It is what the fixes of [W191](W191-request-in-a-callback.md) and W195 cost.

**Found by** an independent test of those fixes, run by a model, with spans that it made up. The real `otelhttp` with a rate limiter did not show it.

**How it shows.** A transport is wrapped twice, its outer span ends over 1 ms before the inner one, and a cache between them turns a 304 into a 200, or a limiter waits before a 429. 20 calls count as 24.
Or an SDK states only its peer, and its own request goes to `/token` and ends in its first quarter. The peer's name then gets the calls too. Neither has a mark, and commit 0f6d7e75 had both right.

**Cause.** These are the same spans as a redirect in a callback, and as a call with a side call for a token. No rule gets both kinds right, and the sums cannot store a doubt about them.

**Why the fixes stay.** The bugs that they mend lost calls with their failures, and their triggers are more usual.

**What the [exact counts](../exact-counts.md) change.** The inner span of a transport that is wrapped twice is nested, so 20 are sent, and the edge has the doubt `sent-differs`. The SDK's two spans name two peers, so each is sent, and the counts agree with the number. No fix can exist for that one: its spans are those of "a token from its usual path, for a call that states only its peer", where two calls did happen.

**Tests.** In `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, "a cache between two layers of one transport" wants the doubt. "an SDK that states only its peer, and works long on the token that it fetches from it" is expected to fail.
