# L184: a drain seemed to count a copy on a node that had just stopped

**Status:** fixed. The test was wrong, and the product was right.

**Found by** one full run in four. By itself the test failed 4 of 600 runs.

**Cause.** The test drained c, stopped b, and expected that c must then stay. But a draining node gives up its copy as soon as two others have theirs. In the failing run that was traced, c had done so before b stopped: the file's holders were a and b, and b was rightly not counted as running. So c held nothing, and its going changed nothing.
The first guess, that b still answered, was wrong.

**Fix.** The test now stops b before the drain begins, so c still has its copy, and it checks that b's lease is still live. A second test keeps the first order, and fails if c may go while it is still listed as a holder. Both fail if `custody.running` returns every member.

**Tests.** `TestADrainCountsNoCopyOnANodeThatHasJustStopped` and `TestADrainThatWasOverBeginsAgainIfItsCopyIsNeeded` in `internal/node`.
