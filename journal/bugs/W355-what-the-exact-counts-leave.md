# W355: a false doubt, and durations that are dealt by rank

**Status:** open. It is what the fixes of [W352](W352-newest-window-in-doubt.md) and [W354](W354-nested-spans-swap-durations.md) left.

**Found by** a model's test of the graph's exact counts, on real processes.

**How it shows.** If clients end over a window after their servers, a burst of them raises `received-more-than-sent` in a range that ends before them.
And if a join takes only some of the servers under a cut internal span out of `(caller not seen)`, the received durations of both parts are dealt by rank, with no flag. The counts are right in both cases.

**What was tried.** The doubt looks one window past the range. To look 15 past it removed the false doubt, but also a true one: with 100 calls a window, and each of one window's counted twice, the edge had 200 and no doubt.
A false doubt is the lesser harm. To tell the two apart, the sums would have to say in which window each client's server ended.

Flagging those durations marked sound answers in `TestEachEndHasItsOwnSamplingHoweverItIsTracedAndCut`, and was undone. A step cannot know whether the other parents will come, and a flag cannot be taken back.

**Tests.** Expected to fail: `TestClientsThatEndLongAfterTheirServersRaiseNoDoubt` and `TestReceivedDurationsThatAJoinLeavesAreRightOrFlagged` in `internal/center`. In the second, ten requests of 10 ms get a p99 of 995 ms.
