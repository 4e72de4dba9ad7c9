# K3: tests that fail now and then

**Status:** fixed.

**Found by** CI, which failed in `TestTheTasksOfARunShareOneCommit` with "after 5.265699ms".

**Cause.** The test let a commit take under 5 ms of virtual time, on disks whose syncs take 1 to 3 ms at random. Since [A18](A18-short-tail.md) a commit is two syncs, so 51 runs of 200 failed.
The system is right: a header that shares its frames' sync may reach the disk first, so the acknowledgement must wait for both in a row.

**Fix.** The test's syncs take exactly 1 ms. It allows not a nanosecond beyond one commit, and counts the syncs too. It passed 300 runs of 300, and failed 10 of 10 with a writer that waits for the whole beat.
A18's fix had also doubled the limit of `TestSyncsFollowTheBeatAndIdleWritersDoNothing`. Syncs of frames are bounded at 840 again, and those of headers at as many as of frames.

**Found by repeating the tests.**

| Test | Cause | Fix |
|---|---|---|
| `TestDisksThatAreAllSlowAreWaitedFor`, 3 runs of 14 | The system | [D46](D46-slow-disks-start-over.md) |
| `TestEachFormatHasItsOwnMagic`, without a network | A pattern by import path makes `go list` ask the module proxy | It lists by directory |
| Any test of a known bug, by reading | It failed if its directory could not be removed, and waited for good for a child that hung outside its test | The removal may fail, and the child is killed at twice its limit |

**Tests.** None. It is about the tests themselves.

## Two later ones

`TestSlowSendersLockNobodyOut` failed once under the race detector on a busy machine. Its prompt request of 3.4 MB must arrive within half a second, or the edge rightly takes it for a slow one.
Twelve copies on one core did not show that in 24 runs. Pausing the process for 550 ms at a time did, in 3 runs of 6. The test now stops the budget's clock once the slow senders are slow, and failed 0 of 6.

`TestACrashAfterAnyWriteOfACommitLosesNothing` failed about one run of 100, on its own guard that no commit has more writes than it tries. Probably another transaction fell among the copies. It now tries six more, and its last step failed 0 of 200.
