# D21: stalls on a silent name server or an idle link

**Status:** partly fixed: six stalls are open.

**Found by** a model's reading of this journal ([voter-recovery](../voter-recovery.md), [fault-check](../fault-check.md)).

**How it showed.** The voter had not joined after 3 minutes. A NAT that forgot the link after 30 s delayed a window by 17 s. Once each, a voter stayed out for 23 s, a resumed voter vanished, and a model waited 74 s with the link up.

A fourth came in `TestARollingRestartRefusesNothing`, with a load average of about 200 on 32 cores: a restarted voter had not joined after 60 s, while the other two went on. Its log has no second line of waiting,
so it was probably catching up, which may take a minute before it starts again. 24 more runs on a machine as busy all passed.

Two more were seen only on starved cores:

- In seed 43021 of [`TestOneDamagedNode`](../damage-and-roles.md#later-seeds), the center had not caught up 12 minutes after the last fault. One delivery of four windows took 6 minutes.
  The region committed each window within seconds, so it is not [D15](D15-kills-in-turn.md). Its final counts were never seen.
- In [the plan of 32 faults](../drills.md#at-37b61416), an export of one window passed the audit's 20 s at each of the three centers. One export did so in the drill on small disks too.
  An export may wait as long for a region's keys ([K1](K1-loosened-tests.md), T18), but we do not know that these did.

**Cause** of the name server's and the NAT's. etcd dials for 2 s and a look-up waits 5 for a silent server. The look-up was then cancelled, so it never asked the next one. The link reused a connection after 75 s, and has no keep-alives, as it cannot count them.

**Fix.** A cancelled look-up goes on, and so teaches the resolver. With a silent and an answering server, look-ups of 2 s never succeeded before, and now do after 6 s. The link's connections take turns, so heartbeats keep a dozen in use, and the rest are replaced after 25 s.

**Cost.** A link with over a dozen connections makes the others anew for each window.

**Tests.** None shows the six stalls, which have no known trigger. `TestALookUpThatWasGivenUpStillAsksTheNextServer` in `internal/node/peer` and `TestANATThatForgetsIdleConnectionsDelaysNoWindow` in `internal/link` show the rest.

**One cause is known.** A full run of the tests was started at a raised priority beside other work, with a load average of over 400 on 32 cores. Nodes lower their fitting and summing to the least priority, so that work would get almost no time.
Eight tests on real processes then stalled within the same six minutes. In one, every request timed out for 40 s, and no window was marked for it.

**That lack of a mark breaks no promise, as far as we could repeat it.** An outage is a time in which no append completes, however long each takes, and the audit's senders give up after 2 s.
We sent ten requests a second to three real edges, with that limit and no retries, in windows of 5 s:

| Fault on every edge | Windows with no mark | Windows in which nothing was counted |
|---|---|---|
| Each sync takes 0.7 s longer | Half of the requests timed out, and all were counted | None |
| Each sync takes 1.2 s longer | For 10 s every request timed out, and all were counted | All marked as down |
| One core, shared with 50 or 90 busy programs | Up to 96% timed out, and up to 77% were not counted. Each window had some that were acknowledged | All marked as down |

So the region can store every request while no sender waits long enough to hear that. On a starved core it also drops requests whose senders have left, with no mark. None of those was acknowledged, and to mark them would mark every pause of one edge ([M15](M15-one-edges-refusals-unmarked.md)).
We do not know which of the two that run had.

**Checked by another model,** by reading, which agrees. Release c298602d already defined an outage by completed appends, "however long each took", and promised of an unacknowledged span only that it counts once or not at all.

It happened again when a full run began beside ten scripts of faults and other builds, all on one disk. The load average reached 876, and processes waited for that disk for 44% of five minutes.
Six tests and five scripts failed, all within the same six minutes, with etcd's writes timing out on every node. Those scripts passed once the disk was free.

A later run failed the audit for such unmarked windows, so they are now listed as [W205](W205-timeouts-leave-no-mark.md).

A third time, the clusters' files were in memory, so the disk was not the cause. The load average was between 400 and 1,000, and seven tests on real processes failed within the same five minutes.
Their regions took 20 to 35 s to commit each window of 5 s, and one center lost its own quorum. The one audit among them found only exports that timed out. One test failed because its parent gave up reading its output after a second, and that wait is now 20 s.
