# W30: behind a silent proxy, a call whose ends are fitted apart counts twice

**Status:** partly fixed. Such calls still count twice, but the answer says so, unless they are as few as lost spans would explain.

**Found by** the test that was written for [V3](V3-silent-proxy-doubles-calls.md).

**How it shows.** A proxy makes a span id and sends no span. The client and the server are in different regions, or a shard fits one before the other comes. The call counts from its client, and again from `(caller not seen)`, with no mark.

**Fixed so far.** A few direct calls made all proxied ones of that path count twice: 2,828 for 1,428. The center now weighs the two kinds against each other; see [W66](W66-one-call-too-many.md).

**Cause.** Only a shard that has both spans can pair them. The center finds ends by the key of a span, and the server has only the proxy's.

**What failed.** A second key, of the callee's name and the 24 bits of the trace that the center has. Open clients put it into the reserve. Asking for it always would double the keys on the link, so the center asked only for services with many orphans.
That mended one of nine cut renderings. It missed small models, paths with direct calls and clocks that are off. It also gave a wrapper's latency to a call with no proxy, and was taken out.

A key of the whole trace id was designed and not built. The client's region and the server's each decide a join by themselves, and neither sees whether the other end has a true partner in a third region. [W93](W93-rare-edge-has-too-many-calls.md) shows that such ends pair falsely, so that would lose calls.

**The mark.** An answer that has both kinds of call is marked if an edge's good open calls, and its callee's calls from `(caller not seen)`, both pass the threshold of W66 over the query's range. The reason names the edge with the most.
Calls to and from a region that sends nothing have the same counts, and so does a heavy loss of spans, so those are marked too.

**Cost.** A query of calls reads the block of `(caller not seen)` once more, and the callers of each service that has three such calls.

**Mended after an independent test of the fix, run by a model.** Three untraced health checks marked a service with 2,000 requests from browsers, so the threshold also grows with the orphans that no open call explains. `bank.com` no longer passes for `bank`. The two kinds of call still need only share the query's range, and not a window.

**What the [exact counts](../exact-counts.md) change.** The call is sent once by its client, and received once from `(caller not seen)`, wherever the two were fitted. The number keeps its threshold, since below it the counts are those of a few lost spans, and a mark would be on ordinary edges.

**Tests.** `TestProxiedCallsThatAreFittedApartMarkOnlyTheAnswersThatHaveThemTwice` and `TestAFewLostSpansAndRefusedCallsAreNotMarkedAsProxied` in `internal/center`. Expected to fail: "a silent proxy" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, when it is cut.
