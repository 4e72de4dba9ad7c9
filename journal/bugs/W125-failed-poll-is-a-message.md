# W125: a poll that fails counts as a failed message

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A service processes 10 messages, and 4 of its polls of the kind consumer fail. The graph and the requests served had 14 with 4 failures, with no mark.

**Cause.** The fix of W63 made a request of every such span that failed, in case its message was fitted apart.

**Fix.** One with no parent, no child and no stated message is a poll like any other. A join makes it a failed request if a message turns up under it. The model's decks record that it had been taken for a poll.

**Tests.** "polls that fail" and the one after it, in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`. "messages that fail after they are processed" has the join.
