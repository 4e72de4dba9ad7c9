# W60: a gateway's failures count for the one traced service behind it

**Status:** open.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A caller reaches `bank` through a gateway, and also something that sends no spans or has not answered for a day. Failed calls to the latter count for the healthy `bank`, with no mark, in a window in which no call to the gateway succeeded.
Bare `GET`s and `POST`s that fail with no HTTP status also do so if `bank` is in another region or its spans are late. c298602d left them all on the gateway's edge.

**Cause.** The fix of [V2](V2-dead-callee-by-address.md) gives a failed call to the only service that has answered at its peer. The center does not remember that good calls to that peer stayed unanswered.
Taking any good open call for a sign of a gateway lost the failures of a dead callee whose spans were late.

**Tests.** Expected to fail: "a quiet gateway" and "a gateway that times out for an untraced host" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`. The first is the case that V2's fix took out of `TestAnUnansweredCallCountsForWhatItsSpanNames`.
