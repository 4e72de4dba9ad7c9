# D1510: the beat grew to 25 ms however late the acknowledgements were

**Status:** fixed.

**Found by** a model, by reading the code.

**How it showed.** It was not traced in a run. Five 4-core VMs had an acknowledgement p99 of 65 ms in the median second, for a target of 50, and up to 10 ms of that can be this.

**Cause.** An edge's beat lengthens from 15 to 25 ms while that gathers more requests, and shrinks when a commit is answered late. A port brought the beat's half of that from b28d206d, and not the segment writer's, which reports the answers.
Each half had been tested alone. The writer also still took a gap of 30 ms for idleness, which a long beat that is a little late reaches. It then made a commit of the beat's first request alone.

**Fix.** The writer reports each answered beat, and measures idleness by the present period. A beat is late after 45 ms, where b28d206d had 40: that is counted from the start of the period, so it is the wait of the unluckiest request.
While the region has a rate limit, late answers do not shorten the beat. All are late then, and the CPU is what is short.

**Cost.** An edge whose commits are late goes back to 15 ms, which [takes 110 to 270 ns a span more](../beat.md#a-beat-of-15-to-25-ms).

**Tests.** `TestLateAcknowledgementsShortenTheBeatUnlessTheRegionIsOverloaded` in `internal/edge/segment`.
