# W520: a spared edge refused requests, and no window said so

**Status:** fixed. No release had it.

**Found by** the author of the design, as a doubt. An independent test, run by a model, confirmed it.

**How it showed.** One edge of six had a sixth of the others' speed, and was spared. A sender that never tries again sent it 2,682 requests, and lost 709 of them. Every window of that time showed as complete. Release 1672ed94 would have taken them, or pushed back and marked the windows.

**Cause.** The edge refused the first tries that it had no time for, and assumed that they would come to another edge. It could not know that. An edge that is cut off marks nothing either, but that one cannot take the request, and counts as down. This one was up and was shedding load, which is the push-back of promise 2.

**Fix.** It refuses nothing for being slow. It relays such a request to a working edge, and answers once that has stored it. If that fails, it takes the request itself. The guess at which senders have another edge is deleted.

A relayed request carries the region's time at which it came. So an edge that was paused while it relayed one cannot have it stored past the duplicate horizon.

**What we did not choose.** To mark each refusal would flag every window while an edge is slow, also where all senders try again. To take everything would have the slow edge push back, with the others idle.

**Measured.** In the same test, all 2,400 requests were acknowledged, and so were all 910 of a sender over gRPC. The slow edge relayed about a third of their spans. Each span counted once, though one of the other edges was paused for 8 s and another was killed. The median answer took 62 ms, as before. The slowest took 3.1 s, which is the wait for the paused edge.
What a relay costs the slow edge in CPU has not been measured, and `bench slow` has not been run with it.

**Tests.** `TestASparedEdgeLosesNothingOfASenderThatNeverTriesAgain` in `test/sim`, `TestARelayedRequestIsTakenHereUnlessTheOtherNodeAnswersForIt` in `internal/edge/intake`, and `TestRequestsAreRelayedInTurnToTheNodesThatWork` in `internal/edge`.
The first replaces `TestAHostThatCanReachNoOtherNodeIsSoonNotRefused`, since such a host is now never refused. `TestASparedNodeRelaysOnlyWhatItHasNoTimeFor` keeps the bounds of `TestASparedNodeRefusesOnlyFirstTriesThatItHasNoTimeFor`.

**Second reading,** by a model that had written none of it, and without a new run. It found no way to lose a request or to count one twice.

- The sender is acknowledged only after the other edge's own append has returned, or this edge's. A push-back is never empty, so it cannot pass for that.
- If the other edge stored it and the answer was lost, both have it. That is a resend like any other, and the two copies are at most ten minutes apart: five from `Came`, and five from the other edge's own check of a pause. The horizon is 15.
- The body goes with the encoding that it turned out to have, so an uncompressed gRPC message on a compressed call is read rightly. An edge without the route answers with an error, and the request is taken here.

Two small things stay. A request that both edges store is twice in the provisional live counts, as any resend is. And if the other edge is too busy, or paces a backfill, it marks the window though this edge may then take the request.
