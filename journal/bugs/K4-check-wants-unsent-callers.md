# K4: `check` requires calls whose callers were never taken

**Status:** fixed.

**Found by** a model's search for the cause of two shortfalls of cut calls ([damage-and-roles](../damage-and-roles.md#one-damaged-node)).

**How it showed.** The load stopped while all edges were paused, with 11,983 spans unanswered. `check` then reported 53 of 13,173 cut calls as missing. With the same kinds of fault and every request answered, it was 0 of 10,104.

**Cause.** It excused a call if the caller's service had sent an unanswered request in or next to the callee's window. A slow host sends the caller up to 100 s after the callee, and a sender that is behind sends it later still.
The center was right: it had no such caller.

**Fix.** Calls are excused by the seconds in which their callers were due to be sent, against those in which the unanswered requests were due.

**Cost.** None to the product. With 60 s windows the check is stricter, as it no longer excuses the windows on both sides.

**Tests.** Three cases of `TestEdges` in `internal/tools/check`.
