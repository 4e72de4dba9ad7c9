# W354: spans that a join found nested swapped durations with others, unflagged

**Status:** fixed, in that the answer is flagged. No release had it.

**Found by** an independent test of the [exact counts](../exact-counts.md), run by a model.

**How it showed.** Requests were made under an internal span whose parent came late. Those of 1 s were under a client, and so nested. Those of 10 ms were under a server. On a cluster, `sent` had a p99 of 1,017 ms for a true 15 ms.
Spans at the top of a fragment had their own durations, to within 1.2%, also where four callers from two regions shared one row.

**Cause.** A model keeps the durations of a fragment's top for each piece, but those of the spans under it only for all like pieces together. The join moved a span with any of them.

**Fix.** Such a span is flagged if its path has several durations, and the flag shows on both counts once a join moves it. To keep the true ones, a model would need a duration for each such span of each fragment.

**What the flag overstates.** If a join moves all of them, their durations are right. A step cannot know that, as parents come in several.

**What is left.** Servers under an internal top are not flagged. A join only takes them out of `(caller not seen)`, usually all of them, and flagging those marked sound answers in `TestEachEndHasItsOwnSamplingHoweverItIsTracedAndCut`. If only some leave, the rest keep durations that were dealt by rank.

**Tests.** `TestDurationsThatAJoinMovesAreRightOrFlagged` in `internal/center`.
