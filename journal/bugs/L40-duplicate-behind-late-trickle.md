# L40: duplicates count twice beside a trickle of late spans

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** A resend that is over 16 minutes old can count twice if other senders have brought spans of the same seconds in over 32 later windows. With short windows and a fast clock, that is not marked.
With windows of 2 s, 100 spans that were sent again 18 minutes later counted as 200, though their fingerprints were on disk.

**Cause.** To bound the cost of a clock that stands still, a span was looked for in only the 32 newest old files that had its moment, and a request in the 32 oldest. Late spans put a moment into more files than that.

**Fix.** The bound is now on the work in all, and not on each look-up. A span is always looked for in the 32 newest and the 8 oldest such files, where a span that first came on time is. The files between get a tenth of a shard's time, at nominal costs.
A request is looked for in up to 3,000 files, while a node averages under 200 a second beyond each request's first 32. [Y30](Y30-duplicate-in-flood-of-late-spans.md) is what that leaves.

**Cost.** Where late spans are many or a clock stands still: 8 more files for each such span, and on average up to 100 more reads a second for each shard, with 8,000 at once.

**What was not done.** With no bound, one sender's clock could cost a read of every file for each span, and stop the region.

**Tests.** `TestADuplicateIsFoundAnywhereInADayOfLateSpans` in `internal/edge/dedup`, and `TestARequestIsLookedForInTwoDaysOfLateRequests` in `internal/edge`. `TestAClockThatStandsStillCostsBoundedReads` had asserted the limit of 32 files, and now asserts the new bound. Also `record/duplicate_behind_late_trickle` and `record/same_request_behind_late_trickle` in `test/cases`.
