# W355: a false doubt, and durations that are dealt by rank

**Status:** open. It is what the fixes of [W352](W352-newest-window-in-doubt.md) and [W354](W354-nested-spans-swap-durations.md) left.

**Found by** a model's test of the graph's exact counts, on real processes.

**How it shows.** If clients end over a window after their servers, a burst of them raises `received-more-than-sent` in a range that ends before them.
And if a join takes only some of the servers under a cut internal span out of `(caller not seen)`, the received durations of both parts are dealt by rank, with no flag. The counts are right in both cases.

**What was tried.** The doubt now looks one window past the range. Flagging those durations marked sound answers in `TestEachEndHasItsOwnSamplingHoweverItIsTracedAndCut`, and was undone.

**Tests.** None yet that is expected to fail.
