# Sparing a slow node

[The manual](../docs/internals/slow-nodes.md) has the rules. This has the reasons, and the runs. Each figure is one run, on a shared 32-core VM whose other cores were busy.

## The problem

Every shard has a part of all the data, and a commit waits for every shard. On b28d206d, six pinned edges took 425,000 spans/s. Another process then took 70% of one edge's core.
A prototype on that commit tried two remedies.

| On b28d206d | Thousands of spans a second, by minute | Commits | First window's age |
|---|---|---|---|
| Nothing is done | 426, 314, 310, with the others 40% busy | 60 and 79 s, flagged | 167 s |
| It loses only its partitions, and is the leader | 423, 423, 383, and falling | 113 s | Over 190 s |
| It also refuses every request, and has no role | 425, 427, 426 | 12 to 14 s, no flag | 127 s |

The prototype had no mark, no way back but a timer of five minutes, and no answer for senders that can reach only that edge.

## What "slow" means

These were weighed by reasoning, and only the last was built.

| Sign | Why not |
|---|---|
| It asks for a limit while the median edge is under 70% busy, as in the prototype | That comes only with 12 s of backlog and the first refusals, which flag the window. The two edges that replay after a death ask too |
| It is behind, and not catching up | An edge with all of one Collector's traffic is too. Sparing it would move that sender to the next edge, and the mark after it |
| Its turns wait for a core (`background.Usage`) | It misses a throttled processor, and a host whose stolen time the guest counts as its own. A spared edge has no turns, so this cannot tell when it is well |
| Give it work again after a while, and see | Each trial costs a replay on every edge, and a late window |
| **It is behind, and a fixed loop runs slowly on it** | |

The loop measures the machine, which neither load nor sparing changes. So one measurement serves in both directions, and nothing feeds back: that is what keeps the region from swinging.
The witnesses are measured at the same moment, so a host on which all are slow, such as a busy test machine, spares nobody. The loop multiplies and does not hash, since some processors have instructions for a hash and others do not.

| The edge was left | It measured, of the others' speed |
|---|---|
| 33% of its time, by signals every 30 ms | 38% |
| 12%, likewise | 17% |
| A quota of 10 ms in each 100 | 12% |

Sleeps overshoot, and half a second can hold six periods of a quota. The threshold of a half leaves room for that. The prototype's edge came to no harm with half of its core.

## Only while the others have room

Room is asked for when an edge is spared, and not afterwards. We first meant to take it back in a flood. But a third of a core with a sixth of the partitions holds six edges to the rate of two, where five alone do the work of five.
That lower rate would also leave the others room, so it would be spared again. It stays spared, passes its readiness check, and takes what requests it has time for.

For a like reason, neither of two equally slow edges is spared in a region of six: the other would get a fifth of the partitions in place of a sixth.

## Senders

| Design | Trouble |
|---|---|
| Refuse all | A sender with no other edge loses everything, and no window says so. So do profilers, and Node's gRPC exporter, which never try again |
| Only fail the readiness check | Round robin over DNS ignores it, and so does a connection that is open already |
| Refuse each request once | A Collector waits 5 s before it tries again, with ten in flight. That is two requests a second |
| Mark the window when a refused request comes again | Round robin brings one in six back by chance |
| Take what it has time for, a request that comes again, and all of a host whose requests mostly do | A sender that never tries again, and has no balancer that heeds readiness, loses the first tries that the edge has no time for. Nothing marks that, which breaks promise 2 ([W520](bugs/W520-spared-edge-refuses-unmarked.md)). It was built first, and [the patch](refusing-first-tries.patch) restores it |
| Mark every such refusal | Round robin over DNS would have every window marked for as long as the edge is slow, though nothing is lost |
| **Take what it has time for, and relay the rest to the other edges** | The slow edge still carries the bytes of the senders that stay with it, in and out |

The runs in this entry were made with the design that refused first tries. In one with a quota of a tenth of a core, a sender of 3,000 spans/s over HTTP knew only the slow edge, and gave up after 10 s. It had 103 of 3,296 requests refused once, and lost none. The slow edge shared its host with a sender of 85,000 spans/s, which lost none either. No window was marked.

A StatefulSet's rolling update waits for each pod that it has restarted to be ready, and so does the guide's loop. A mark that ended with a restart would mend that only until the edge was found slow again, and would cost a replay each time. So the mark stays, and the edge is ready for five minutes after any stop.

## Partitions

We expected the slow edge to fall behind at once. It did not: at 60% of the region's capacity, a third of a core nearly keeps up between seals, and its shard sealed 2 to 3 s late.
It falls behind in the merge, and that shows only once the others have merged their slots and caught up. So it is spared just as the commit is nearly done, and our first rule, to move its partitions at once, threw that work away.

Each run is `go run ./bench slow` on six pinned cores, with the leader made slow 10 s before a seal. In all of them `check` found every count exact, no request was given up, and the edge was spared once, and taken back 61 to 69 s after it was well.

| Its partitions are replayed | Spans/s, and the part left | Spared, after the seal | That window's commit, and worst data age | Flags |
|---|---|---|---|---|
| At once | 96,000, 12% | 7 s | 100 s, 103 s | None |
| At once | 420,000, 33% | 9 s | 109 s, 131 s | Two windows |
| Once it is 12 s behind | 420,000, 33% | 13 s | 116 s; see below | None |
| **Likewise, unless it has read up to the seal** | 96,000, 12% | 6 s | 88 s, 92 s | None |

The flags were for lack of memory, as a window's chunks on the disk still counted against its room. The third run came after that was mended.
Its senders and its center shared cores with a load average of over 100. The senders fell 38 s behind and the center took up to 46 s for a window, so its data age of 196 s says nothing of the edges. The next commits came at 90 and 89 s.
**The last rule has not been run at 420,000 spans/s.**

The first version of keeping the partitions still let the spared edge's limit hold for the region. The simulation showed that as push-back.

In the second run, the median second's p99 of acknowledgements rose from 39 to 67 ms while the edge was slow. We did not find out how much of that is the requests that it still takes, and how much the others' extra work.

## The log's copies

They stay. With the slow edge holding its usual share, no writer gave up on it and the other shards sealed within half a second. A holder that is 2 s behind is passed over already.
Nor does etcd's lead move, unless its commits become slow, for which there is a rule already.

## Not done

- A region of under six edges spares none, though moving a very slow edge's partitions would help there too. One in three would give the others half as much again.
- An edge that is too slow to answer the leader within 400 ms loses its partitions by the older rule for silent edges, which has no growing wait.
- A connection that speaks HTTP/2 on the HTTP port is not asked to dial again before its usual 3 to 6 minutes.
