# F10: a shard forgets parents

**Status:** fixed. The last section says how; the rest is from the first fix.

**Found by** an independent test of the model under stress, run by a model; also a model's reading of this journal ([stitching](../stitching.md)).

**How it showed.** None of 300 steps was joined to its job after the shard had taken 600,000 other fragments.

**Cause.** What a shard remembers was dropped by number, and is lost with the shard. Regions were joined over only 5 minutes, and only by client and producer spans. Nothing marked any of that.

**Fix.**

| Trigger | Now |
|---|---|
| Many fragments wait | Older keys go into a Bloom filter that lasts past the reach. Its errors only add anchors to the reserve |
| A child comes after its parent was forgotten | Its service is flagged, or its window's edges are marked |
| Regions' models are over 5 minutes apart | The reach is 15 minutes everywhere. A span that is later than that marks its window if it leaves a fragment unjoined |
| The caller sends no client span | Every span but a database's has a key in the reserve |
| The shard is lost, and the caller had no key | The fragment says so, and marks its window's edges if the center finds no parent |

The marks rest on the keeper's count of each window's unjoined fragments (`center/ledger/orphans.go`). A shard alone could not tell them from calls that cross a border.

**Cost.** The keeper, a region's search of its reserves and the regeneration of a cut trace meet up to 2.5 times as many of the other regions' models. That is arithmetic, and was not measured with 12 full regions.
At 10,000 spans/s the reference load's reserve grew from 2.1 to 2.9 MB a minute, and the fleet's not at all. A key for every span then made it 1.8 times as large: 12.3 MB for 1.5 million spans, where it was 6.8. The model stayed the same. A shard's memory for joins is a third of the fitter's, where it was a quarter.
A restart marks the edges of the windows in which a request from a browser was in flight.

**What went wrong.** With keys for its spans, a simulated region whose disks were full could commit no more: intake kept room free for the fingerprints of its segments, but not for their keys.
It now keeps as much free as its segments take, where it kept a third. Keys also made a leader take its disk for short, so that it held no raw data; they no longer count for that.

At first only a service that sent no client spans had a key for every span. That missed the calls without one from a service that sends others.

**What is left.** A consumer that lags its producer by over 15 minutes looks just like one whose producer sends no spans here. It is neither joined nor marked, and counts as called by its topic.
Its span does not say when its message was sent. Joining it would take every region's producer keys, and the models that they point into, for as long as any queue may lag.
Marking every consumer without a parent would mark the graph in each window in which one sender dropped one producer span.
So would marking only those of topics that have producer spans. That was thought through, and not built.

**Tests.** `TestABusyShardStillKnowsWhichParentsAreWanted` and `TestAChildWhoseParentMayBeForgottenFlagsItsService` in `internal/model/regen`; `TestCallsWhoseEndsAreFarApart` and `TestACallWithNoSpanOfItsOwnIsJoinedAcrossRegions` in `internal/center/query`.
Expected to fail: `TestAConsumerThatLagsPastTheReachIsJoinedOrMarked` there.

## A node for callers that were not seen

A consumer that lags past the reach is still not joined, which is now a stated limit. But its call is in every answer: from its topic where topics are shown, and else from `(caller not seen)`.
See [three rules for the service graph](../service-graph.md). `TestAConsumerThatLagsPastTheReachCountsAsNotSeen` replaces the test that was expected to fail, and `TestCallsAddUpToRequests` draws consumers with and without topics.
