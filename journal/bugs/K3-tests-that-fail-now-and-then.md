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
