# W60: a gateway's failures count for the one traced service behind it

**Status:** fixed. Where the spans cannot tell, the answer is marked.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A caller reaches `bank` through a gateway, and also something that sends no spans or has not answered for a day. Failed calls to the latter count for the healthy `bank`, with no mark, in a window in which no call to the gateway succeeded.
Bare `GET`s and `POST`s that fail with no HTTP status also do so if `bank` is in another region or its spans are late. c298602d left them all on the gateway's edge.

**Cause.** The fix of [V2](V2-dead-callee-by-address.md) gives a failed call to the only service that has answered at its peer. The center does not remember that good calls to that peer stayed unanswered.
Taking any good open call for a sign of a gateway lost the failures of a dead callee whose spans were late.

**Fix.** Before it gives failed calls to a service, the center reads the caller's last four joined windows. If good calls to the peer stayed open in each one in which the service answered, something else is behind the peer, and the failures stay there.
Late spans and a crash leave calls open only in the last window.

**What cannot be known.** A gateway whose calls have all gone to `bank`, and now all fail for something else, makes exactly the spans of a dead `bank` behind an alias. Such calls count for `bank`, and each answer that has them says that it is a guess.

**A wrong guess.** The first version also read windows that were not joined yet, and so took every callee in another region for a gateway.

**Cost.** A model with such failures reads some blocks of earlier sums. That was not timed.

**Tests.** The renderings with a gateway in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, `TestAGatewayKeepsItsFailuresThroughALongOutage` and `TestACalleeThatDiesWithUnsentSpansKeepsItsFailedCalls`.
"A quiet gateway" and the dead callees by address and by alias now require the mark.
