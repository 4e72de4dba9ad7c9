# W66: an edge has a call too many when spans are lost

**Status:** open.

**Found by** `TestOneDamagedNode`, in the one whole run that followed the fixes of V3 and W65.

**How it shows.** One of 1,083 edges had 34 calls in a window where at most 33 were sent, with no mark. The load leaves out 0.5% of its spans.

**Cause.** It was not traced. The test first failed in this way with the fix of [V3](V3-silent-proxy-doubles-calls.md). Our guess is that a server whose client was lost is paired with another service's unanswered client, as `callerAmong` needs no overlap in time.

**Tests.** `TestOneDamagedNode` is not marked. Expected to fail, for the guessed cause: "a lost server, and another call's lost client" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
