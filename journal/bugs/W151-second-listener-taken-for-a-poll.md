# W151: a second listener's `receive` span is taken for a poll

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** One process had two listeners on a topic, and one of them worked and failed in a `receive` span. 40 messages with 20 failures counted as 20 with none, with no mark. c298602d was right.

**Cause.** Any `receive` span was a poll if a consumer span of its topic began after it under the same parent.

**Fix.** One of the kind consumer counts by itself if it has work under it or the producer above it, and either failed alone or ended while the other ran. One that succeeded and ended first has the spans of a poll.

**Tests.** "two listeners, of which one only has a receive span", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
