# Quick recovery

All runs here are of six 2-core VMs at 300,000 spans/s, one run each, through the same seven faults in 390 s: an edge loses power, then all do, then
a pause, a power loss, a pause, a split in halves and a power loss. Their hosts withheld from nothing to half a core, which changed by the minute.

## The problem

At 951f1e9 one edge's death made the region push back for 40 s. After the seven faults it took 60,000 to 96,000 spans/s in most minutes, and still did 3.5 minutes
after the last. We logged each machine's CPU and each shard's stack every second, and took profiles. We had expected replays that start again. There were five other causes.

| Cause | Evidence | Mend |
|---|---|---|
| A new tenure's pace began at zero | It reads dictionaries for its first seconds, so 8 s after a death its limit was a thirtieth of the load | One pace for each node, which outlasts tenures |
| A restart's chores outranked the replay | 25% of all CPU rebuilt the recall ring's indexes, which the power loss had taken, and 10% verified segments. The replay had 0 to 2% of a core | Indexes are synced, and the scrub sleeps nine tenths of its time |
| The first two nodes to answer got nearly every partition | The old leases outlived the power loss, so the region seemed to be running | Only an owner that answers counts |
| Small tenures are dear | Five of them took 31 s to replay what is 13 s of work. Each fetches and learns every writer's dictionary, and has each range read again for it | Two nodes replay for each that is gone |
| A late commit moved no partitions | After the split, three nodes had them all for minutes, and the others were idle | Every commit evens them out |

## The pace

The old one had a dozen constants, an allowance for replays, three ways to guess a speed, and timers to end the limit. Each had mended one run.
It drained a backlog by refusing up to half of what the shards could read. That frees no work: it moves the backlog to the senders, whose retries cost CPU and cut traces.

The new limit is a function of the backlog and the speed, with no state of being limited, and it stays near the speed. So a load that the region can read is not refused, however long the replay.
The cost is data age under lasting overload: it keeps 25 s of backlog, not 10, and drains more than that only over many minutes.
The limit begins only at 10 cuts, so a sudden flood overshoots. In the pace's own test, a warm shard falls 25 s behind at twice its capacity, 42 s at 4 times and 108 s at 10 times, and is back at 25 s after 9 and 12 minutes.

| Tried | Outcome |
|---|---|
| A backlog of bytes, with no speed | Not built. The right number depends on the machine |
| Time without a read lowers the speed at once | The limit fell all through each merge, and stayed low for 45 s after a stall. It now counts when the next cut is read |
| A limit whenever a node is 10 cuts behind | Every long merge set one, and healthy regions refused 1 to 8 requests though it was several times their load. The bucket's levels rose with the limit, and its balance did not. Both are mended |

## What each step gained

| Build | Through the faults | After the last |
|---|---|---|
| 951f1e9 | 60,000 to 290,000 spans/s by the minute | Still pushing back at 210 s |
| The pace, turns, and the chores | 172,000 to 351,000 | Still pushing back at 300 s, with three nodes idle at first |
| Also two nodes for a replay, and evening out at every commit | 298,000 or more, but for the minute without power | No refusals to speak of after 15 s; commits on time after 100 s |

## The plan of 32 faults

At b391c50 the whole plan ran, with the load going on for four minutes after it. [Its figures](../docs/reference/faults.md#figures) met the 180 s. It showed three more faults, mended since.

| Fault | Mend |
|---|---|
| A node that came back was nearly idle for 45 s of its replay, and the region pushed back. Its partitions came from five tenures, so it needed thousands of blocks of their fingerprints, each a round trip. We inferred that from its CPU | Sixteen blocks a read. A like return at 500,000 spans/s then sealed 1 s late and refused nothing |
| A replaying node took fewer requests, and its own refusals kept that so for a minute after the region had room | Only while the region is at its limit |
| A node that resumed found hundreds of requests whose senders had left, and marked the window for them | Only a wait of a second counts, and a pause no longer inflates the queue's estimate. That these were the causes is by reading |

With the leader of six stopped 5 s before a seal at 500,000 spans/s, data age was 132 s, as a slow machine was chosen to replay. The measure had been mostly memory. By the shards' own time it was 117 s, and nothing was refused.
First attempts at live nodes had a p99 of 222 ms in that minute, and **454** in the next, when all tenures were evened out.

## The test at 1.5 times

The simulation's test had been weakened to shards that read twice the load. Its constant for the load had also gone stale as records grew, so it now measures that first.
At 1.5 times it passes: a backlog that is being read faster than it grows no longer refuses anything. Skipped segments are cut again whenever less than 32 MiB of them is unread, not only when no shard is behind.

## Not done

Partitions stay even, whatever the machines' speeds. To move them costs a replay and the joins of cut trees, and a host's speed changed faster than that would pay.
Speed decides who merges, who replays, and under push-back who takes requests.

A late span is looked up in the file of every tenure that had any of the shard's partitions, not only its own. Files that were sorted by partition would end that.
