# D660: a center that was behind fed its own overload

**Status:** fixed.

**Found by** the fourth [run on separate machines](../where-the-time-goes.md#with-50-operators). It is the center's half of D563.

**How it showed.** With 50 operators, data grew to over 400 s old, and 30 of 72 rules over the whole service graph failed. Two regions were still behind four minutes after the load had ended.

| Cause | Fix | Tests |
|---|---|---|
| Models were applied at a tenth of the weight of most queries' work | They have the usual weight. Compaction, exports and long queries keep the low one | `TestFavoredWorkHasTheUsualWeightUnlessItIsUnderLast` |
| A query took every core for its first 3 s, and any number could | Turns have half of the cores while a model is applied. A node that is behind admits few requests, and refuses those that have waited 3 s | `TestRequestsOfASecondLeaveHalfOfTheCoresToADelivery`, `TestANodeThatIsBehindLetsInAFewRequestsAndRefusesTheRestQuickly`, `TestANodeIsBehindIfAModelTakesLong`, `TestANodeThatWaitsForALinkIsNotBehind` |
| A request that ran out of time threw its running sum away, so the next began again and failed too | The sum is kept | `TestARunningSumOutlastsARequestThatEndsWhileItMoves` |
| The standing views rested for a second at most | They rest nine times as long as they work, and wait for a model that is being applied | `TestCostlyViewsTakeATenthOfTheTime` |
| After its call had timed out, a region went to whichever node answered first. That was seldom the busy one, so both applied the model | It waits 6 s for the busy one. A node also ends its work on a model that another has applied | `TestARegionWaitsForTheHeartbeatOfTheNodeThatHasItsModel`, `TestWorkOnAModelEndsOnceAnotherDeliveryHasAppliedIt`, `TestADeliveryThatIsOvertakenIsConfirmedAsARepeat` |
| A region went back to its owner only with an empty spool, which it never had at an overloaded node | One with large models goes at once, and delivers nothing on the way. Going only after a window was not enough: when a node died, the next got five regions and finished none for four minutes | `TestARegionWithABacklogGoesStraightHomeFromABusyNode`, `TestTheRegionOfADeadNodeDeliversOnlyToItsNewHome`, `TestARegionThatFindsNoHomeStillDelivers` |

[The journal](../center-under-load.md#queries-against-models) has the figures.
