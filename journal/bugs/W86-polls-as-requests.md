# W86: empty polls are requests in some answers only

**Status:** partly fixed. It is left in searches of real traces, and for polls that a shard gets before one has followed a message of their service in a window, or 255 windows after the last.

**Found by** an independent test of the clients, run by a model.

**How it shows.** `receive` spans of the kind consumer state no count. `operations` has 20 requests, and the timeline had 100. Export and searches found polls as slow requests.

**Cause.** Only the sums knew that the service has other consumer spans.

**Fix.** Each shard remembers that too, and marks such polls as empty in the model. A real trace is judged alone, with no such memory.

**Tests.** `TestEmptyPollsAreNoRequestsInATimeline` in `internal/center`. `TestEmptyPollsBeforeAShardsFirstMessageAreNoRequestsInAnExport` is expected to fail.
