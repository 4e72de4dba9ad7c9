# D160: a request's tables took their memory before it was counted

**Status:** fixed.

**Found by** `TestAFloodOfLargeRequestsStaysUnderAMemoryCap`, which failed one full run with a peak of 642 MiB against its cap of 640.

**Cause.** A span of two bytes takes about 150 in a batch's tables, and intake charged a batch only once it was complete. So each request that was being decoded could take tens of megabytes that were not counted, even if it was then refused. The tables also grew in steps, and left as much again to the collector.
That was so in 1672ed94 too. The faster walk added a table of names, which took the test's peak up to its cap.

**Fix.** A walk pays for its tables as they grow (`span/record/budget.go`), and stops if it cannot. It counts a scope's spans before it grows them, so a large request allocates them once.

| Build | Runs of the test | Peak in MiB: least, median, most |
|---|---|---|
| 1672ed94 | 24 | 310, 410, 510 |
| Before the fix | 24 | 338, 464, 619 |
| After it | 40 | 258, 317, 402 |

Eight runs shared a busy 32-vCPU VM at a time. The test is unchanged.

**Tests.** `TestARequestPaysForItsTablesWhileTheyGrow` in `internal/span/record`.
