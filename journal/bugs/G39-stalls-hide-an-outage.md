# G39: a stalled region left a window of its outage unmarked

**Status:** fixed.

**Found by** [`TestOneDamagedNode`](../damage-and-roles.md#later-seeds) on starved cores. It was written and run by a model.

**How it showed.** The audit's requests failed at every edge for 5 to 10 s, and a window of each such time was listed as complete. The logs are gone, so which of the causes below it was is not known.

It was repeated on real processes, with windows of 5 s: every sync of three edges was delayed by 0.7 or 1 s, and then each edge was stopped over and over, for up to 3.5 s.
Beside the audit ran two senders that never retry. One waited 30 s for an answer, and one 2 s. In two unmarked windows the first had 19 and 31 of 49 requests refused, and their spans were missing.

**Causes.**

1. A node that has heard no cut for 15 s refuses every request. On slow disks, the appends that it took earlier go on completing for seconds, and each was evidence that the region was up.
2. The leader dated a report by when it read it. If it stalled with the answer on its way, and the node then missed a round, the evidence moved forward by the stall and covered it.
   A report that was made late could likewise take the last 2.5 s off an outage. Both were found by reading, and forced only in tests of the leader.

**Fix.** An append is evidence only while its node is in touch. A stretch of appends begins as late, and ends as early, as the times of question and answer allow. One that is dated too vaguely to end an outage waits for the next report.

In one more run, every window in which the patient sender had over a third refused was marked. A third is one edge's share, which marks nothing.

**What is no outage.** The audit still fails such a run. It gives up on a request after 2 s, and calls it an outage when all take longer. But appends of 2 to 4 s that keep completing are a slow region, which takes data.
In the unmarked windows at 1 s a sync in which nothing was refused, the impatient sender got no answer at all, the patient one got all 49, and every span of both was counted. The audit was left as it is.

**Considered.** To take only quick appends as evidence would satisfy the audit, but mark those whole windows, and stop the duplicate horizon on slow disks.

**Cost.** Evidence ends earlier by a report's round trip, which is at most 0.4 s unless the leader stalls. On slow disks, a refusal by all nodes that is shorter than 2.5 s may now be marked.

**Tests.** `TestAppendsThatFinishWhileAllNodesRefuseHideNoOutage` in `test/sim`; `TestAReportThatIsReadLateDoesNotVouchForTheWait` and `TestAReportThatIsMadeLateDoesNotShortenAnOutage` in `internal/edge/leader`. All three failed before.
The first, and `TestLateReportsOfANodeThatKeepsStoringLeaveNoGap`, also require no mark where the region took data.
