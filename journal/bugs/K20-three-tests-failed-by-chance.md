# K20: three tests failed by chance

**Status:** fixed.

**Found by** runs of the tests on a loaded machine. Each failed once.

| Test | Cause | Fix |
|---|---|---|
| `TestSlowSendersLockNobodyOut` in `internal/edge/intake` | It waited until each slow request had reached its handler, but a request's time counts from when it begins to read. Two handlers that we delayed by 0.7 s gave the same failure in every run | It waits until each request is being read or has been refused |
| `TestARollUpThatLacksALostWindowIsMadeAgain` in `internal/center/ledger` | By reading, it took for granted that the keeper had just begun to rest. Otherwise the keeper makes the roll-up again before the test has seen it outdated | The disk takes no new file until the test has looked |
| `TestSegmentsThatWereDeclaredLostCountWhenTheirNodesReturn` in `test/sim` | Resends count twice once their fingerprints are lost ([C10](C10-resend-after-lost-fingerprints.md)), and the test allowed a twentieth of each marked window for that. Which fingerprints are lost is left to chance, and one window had 8 of 100 | It allows exactly the spans that were sent again and could not have been committed before the crash. That is up to 15 in the four windows before the crash, and none in any other |

**A wrong guess.** For the first we suspected the system: a slow request that is spared might keep the one place outside the budget. We wrote a fix for that, but no order of arrivals made the test fail without it, so we dropped it.
