# W205: windows in which every request timed out have no mark

**Status:** open.

**Found by** `TestARolesHolderFails` in `test`, in a run during which other work stalled the machine's one disk for three minutes. A run of commit e076c541 had shown the same ([D21](D21-silent-stalls.md)).

**How it shows.** One edge's disk was hung on purpose, and the stall slowed the other two. Every request failed for 22 s, and four windows of 5 s had no mark. The audit broke no other rule, and its senders' retries were all counted.

**Cause,** by reading and by the simulation. A region counts as up while appends complete, however long each takes. A sender that gives up sooner gets no acknowledgement, and if it does not try again its spans may be missing.

**Why it is listed.** Two models judged that this breaks no documented promise, as those spans were never acknowledged. But the audit holds that a window is marked if every edge failed, and an operator would expect that too.

**What a fix needs.** A region would count as down while no node acknowledges a request and some are given up. One slow edge must still mark nothing, nor one impatient sender on an idle region. That was not tried.

**Tests.** `TestAWindowInWhichEveryRequestTimedOutIsMarked` in `test/sim` is expected to fail. Its senders wait 0.5 s, and each sync takes 0.7 s.
