# W205: windows in which every request timed out have no mark

**Status:** fixed.

**Found by** `TestARolesHolderFails` in `test`, in a run during which other work stalled the machine's one disk for three minutes. A run of commit e076c541 had shown the same ([D21](D21-silent-stalls.md)).

**How it showed.** One edge's disk was hung on purpose, and the stall slowed the other two. Every request failed for 22 s, and four windows of 5 s had no mark. The audit broke no other rule, and its senders' retries were all counted.

**Cause,** by reading and by the simulation. A region counted as up while its probes completed, however long each took. A sender that gives up sooner gets no acknowledgement, and if it does not try again its spans may be missing.

**Why it counts.** Two models judged that this breaks no documented promise, as those spans were never acknowledged. But the audit holds that a window is marked if every edge failed, and an operator would expect that too.

**Fix.** While senders keep giving up, on any node, a probe counts only if it is quicker than they were (`edge/leader/availability.go`). An acknowledgement always counts. See [the options](../outage-marks.md).

**A second fix.** That had been tested only in the simulation. On real processes, windows in which all 49 requests over HTTP/1.1 timed out still had no mark.
That server does not end a request when its client hangs up, so each append completed and counted as an acknowledgement. The poller now notes when a connection was closed, and the edge takes that as the time at which its sender gave up.
Ending the request instead would fail a client that closes its own direction and waits for the answer. Such a client does pass for one that has left, which matters only while probes take over 250 ms and nobody else is answered.

With all senders on one of four slow edges, the mark also began only about 11 s late. The idle edges heard of the senders a poll after the leader did, and etcd's slow syncs put polls seconds apart.
The leader now tells them in the same poll. In two runs the mark then began 5 and 7 s late.
Those runs also let the leader's word hold for 15 s in place of 2, which by itself had changed nothing in three runs. That was undone, since a leader that died would then cause a false mark. The delay was not measured again.

**Cost.** The first seconds of such a time are not marked, since senders must first be seen to keep giving up. The mark also comes if the region stored every request that timed out. The duplicate horizon does not run in that time, as in any outage.
A request whose sender leaves before intake has parsed it is not counted as given up.

**Tests.** `TestAWindowInWhichEveryRequestTimedOutIsMarked` in `test/sim` failed before. Its senders wait 0.5 s, and each sync takes 0.7 s. The test beside it sends to one edge only.
`TestAProbeCountsOnlyIfSendersWouldHaveWaitedForIt` in `internal/edge/leader` has the cases that must mark nothing.
`TestAWindowInWhichEveryHTTPSenderHungUpIsMarked` in `test` failed before the second fix, and so did `TestNodesHearOfSendersThatGiveUpInThePollThatFindsThem` in `internal/edge/leader`.
