# How small can a region be, on a real network?

## The question, written before the run

As processes on one machine, four 2-core edges carry 500,000 spans/s, and a commit takes 9 s. That leaves four things open, which loopback and a shared disk cannot show.

1. Do four separate 2-core machines carry it for 20 windows, when every replicated byte also costs them a network stack? Release 2416ff7 took 322,000.
2. Is a disk of 8 GiB enough, now that a window waits on it? The fingerprints grow for 15 minutes.
3. What is the acknowledgement p99 while slots cross the same network as appends?
4. With five, what does the loss of the leader's power cost, and is four times the load flat?

The smallest cluster that answers this has the edges, one center and the senders, with the center behind 20 Mbit/s and 150 ms. `check` runs on the senders' machine, which reaches the center without that link.
The scripts were first tried with the same nodes as processes.

## The first run, at 4a9c9aa8

Edges had two cores of an AMD EPYC, 8 GiB of memory and a disk of 7.8 GiB. Senders used TLS, and all traffic ran through tunnels on the same cores. Each column is one run of the reference workload.

| | Four edges, seed 70301 | Five edges, seed 70302 |
|---|---|---|
| Whole minutes that took all 500,000 spans/s, with no mark | 3 | 2, until the fault |
| Cores busy on an edge's machine; of that, in its process | 1.2 to 1.5; 0.8 to 1.0 | 1.0 to 1.4; 0.7 to 0.9 |
| Commit | 21 to 23 s | 16 s |
| Data age | 113 to 119 s | 112 to 114 s |
| Acknowledgement p99 in those minutes | 141 to 233 ms | 103 and 145 ms |
| What ended them | The disks were full | The leader lost its power and its network, 2 s before a seal |
| Spans a second taken in the minutes after | 499, 494, 483, 389, 433, 383, 382, 400, 326, 467 and 276 thousand | 414, 140 and 305 thousand |
| Worst data age | 123 s | 162 s |
| Services flagged in a window | up to 470 | up to 868 |
| `check` | 385 million spans counted once, no call missing | 143 million likewise |

We stopped the first after 15 minutes, as it had its answer.

**Four disks of 8 GiB do not hold this load.** A segment has 73 bytes a span, and three copies of it wait about 115 s, which is 12.6 GB. Fingerprints of 17 minutes add about 13 GB, and keys of 7 minutes 5.9.
The four budgets have 26.8 GB for all that, and must also keep room for the coming commit. No change of shares can close that gap.

**The region refused data with a fifth of its cores idle.** On two cores, shards and the merge took turns on one. The merge held that turn for 20 s, and the shards then needed the rest of the minute to catch up.

**Bytes cost more here than on loopback.** An edge sent 28 MB/s between commits, and 50 to 85 for 35 s after each seal. The kernel and the tunnels took 0.45 of a core for that. A second's p99 was about 50 ms outside that time, and 100 to 450 in it.
An edge also sent itself 1.5 GB in seven minutes, through TLS.

**A replay took 39 s,** where processes on one machine need 12. The next three windows were sealed 16 to 22 s late.

## The second question, written before the second run

Why is a replay three times slower on separate machines, while cores are idle? We suspect that a holder slices one range at a time, and keeps that place while it waits for its disk.
On one machine the segments were in memory, so it cannot show that. The same five edges answer it, with a build that has both ways, and stack dumps during the replay.

## The second run: what a death costs

Five edges took 500,000 spans/s, and the leader's process was killed 2 or 5 s before a seal. Each row is one run, and adds to the one before. Other work made the edge somewhat faster meanwhile, so small steps mean little.

| | Checkpoints | Replay | Commit, with the replay | An edge reads from its disk, MB/s |
|---|---|---|---|---|
| de73e198: four nodes replay, not two, and every core has a turn | yes | 80 s | 105 s | 20 to 175, for over a minute |
| Those who are behind have a wider queue of their own at the holder | no | 31 s | 56 s | 80 to 200 |
| Those who replay share one split of each range | no | 25 s | 54 s | 50 to 170 |
| All who are behind share splits, which may take four times the memory | no | 20 s | 54 s | 40 to 100 |
| The same build | yes | 63 s | 96 s | |
| Checkpoints only once nodes have been failing; disks of 25 GB, without a loop device | no | 15 s | 38 s | |

**Our guess was a small part of it.** The machines were not waiting for their disks, but full: half of each went to the kernel, for bytes read, written and sent. The shards, at their low priority, got a fifth of a core.

**Checkpoints were the largest part,** and we found that by accident. A death that the region noticed after the seal made every tenure store its window on three disks, just while the commit waited for the replay. One run's death was noticed 2 s sooner, and made none.
They are there for nodes that die in turn, so they now begin with the second death since a commit, or with the first after a recent restart. A second death then costs one more replay.

**Every shard that was behind had the whole log read again.** A frame has all partitions, and holders keep it in memory for 3 s. During a merge or a replay eight tenures were further behind than that, each at another place.

We did not measure the wider queue by itself. Now the merge is the longest step: it shares half a core with shards that read the next window.

In the last of those runs the region took all 500,000 spans/s in every minute, and `check` found 180 million counted once. Data was 139 s old in the window of the death, and 104 to 114 in the others.
Two windows had about 165 services flagged, and acknowledgement p99 was 289 ms at worst. The center began 3 s after each commit, and then needed 10 s on its four cores.

## The third question, written before the third run

With disks that are large enough, and the faster edge, do four edges carry 20 windows of reference and of fleet? And is four times the load flat on five, where refused requests also cost a network stack?
Each workload gets four edges, a center and one machine of senders. The flood then uses five of those edges, and both machines of senders.

## The third run, at eb4db195

The answer to both is no. Reference on four took all, but pushed back after 12 minutes and flagged 20 of 22 windows, with data 133 s old, at 8,000 ns a span. [The manual](../docs/reference/performance.md#separate-machines) has the other figures, and its row for the leader's death is the last run above. The seeds were 70310, 70316 and 70320.

| Commits, in seconds | |
|---|---|
| Reference on four | 22, 15, 18, 21, 24, 22, 18, 19, 26, 23, 22, 26, 23, 22, 29, 28, 28, 31, 24, 30 |
| Fleet on four | 45, 34, 33, 31, 26, 24, 16, 28, 72, 70, 38, 41, 33, 66, 79, 48, 38, 38, 53, 37 |
| The flood on five | 35, 103, 69, 28, 32 |

- **Reference gave up values from its first whole window,** with a fifth to a third of each machine idle on average. In the first run, four edges had three whole minutes without a flag, so that has become worse. [A later look](late-merges.md) found a cause.
- **It grew slower for 15 minutes,** which is how long fingerprints and keys pile up. Some of the late refusals were [D72](bugs/D72-ring-fills-a-shared-disk.md).
- **The flood's first minute took 947,000 spans/s,** nearly twice what a commit can finish. That commit took 103 s, and data passed three minutes. The rate then fell below the ordinary load.
  Only the leader's machine was full. The senders fell up to 100 s behind, so they offered less than 2 million, and late spans.

We would next limit the first minute of a flood, and give the leader fewer partitions.

## The fourth question, written before the fourth run

The early flags came from the controller, which gave up detail for a merge's backlog that it then cleared. With that and D72 fixed, do four edges carry 20 windows of reference? And do five carry fleet, which four did not?

## The fourth run, at c9bb743e

Both carried their load with no flag and no refusal, and `check` found 421 million spans counted once in each. The seeds were 70599 and 705106. We ran 14 minutes and not 20, for lack of time, so the fingerprints had not quite reached their full size.
Commits took 18 to 29 s on four edges, and 15 to 23 s for fleet on five. Both grew slowly. The seal comes at 80 s and delivery takes about 15 more, so 100 s would need a commit of 5 s.
These were other hosts than in the third run, which withheld 0.13 of a core from an edge, against about 0.15 then.
