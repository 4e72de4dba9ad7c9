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

**What that missed.** A walk pays between spans, and one span could hold two million attributes before the surplus was left out. An independent test, run by a model, found that.
A span or a resource is now thinned whenever it has 16,384. An edge with `memory_bytes` of 512 MiB got twelve requests at once, each of 8 KB, with one span of four million empty attributes.
It peaked at 514 MiB in 1672ed94, at 1,007 MiB before this change, and at 498 MiB after it, in one run each.

**Tests.** `TestARequestPaysForItsTablesWhileTheyGrow` and `TestOneSpansAttributesTakeLittleMemory` in `internal/span/record`.
