# Leases that end together, and what a large region waits for

## The problem

In two runs of 83 one-core edges at 1.5 million spans/s, most edges lost their leases at once, nothing was committed for minutes, and some spans counted very late.
We had put all three down to the rolling restart. The logs of the second run, at c4dd60a3, showed otherwise:

| Time | What happened |
|---|---|
| 11:02:51 | A commit. The voter that probably led etcd had no idle time from then on |
| 11:03:00 | 65 leases ended in two seconds. No edge had been restarted yet. Shards skipped 1,702 ranges |
| 11:03:04 | The new leader gave those edges' partitions to new shards, though most edges were back |
| 11:04:10 | The restarts began, just as those replays ended |
| 11:06:01 | The last of eight further replays ended, and the merge could begin |
| 11:07:39 | The commit. One voter had taken 55 s over its slot, and the leader 27 s to put the model together. The other machines were 70 to 80% idle |
| 11:10:27 | The next commit. Most replays had ended within the same two seconds, after 53 s. That voter's took 156 s |

So there were four causes: [D680](bugs/D680-a-stall-of-etcd-replaces-every-shard.md), [D681](bugs/D681-the-region-waits-for-its-busiest-voter.md), [D682](bugs/D682-a-stop-during-a-merge-costs-a-replay.md) and [D561](bugs/D561-segments-in-doubt-after-restarts.md).

## Surviving a stall of etcd

A shard's work is safe for as long as its assignment stands, and the lease only detects failure. So a node now keeps its session when it registers again. That is not enough, since others see the gap.

| Option | Why or why not |
|---|---|
| A longer lease in large groups | The leader's role would take as long to move, and edges refuse data after 15 s without a leader. A node also takes its lease before it knows the group's size |
| Keep etcd from ending the leases | Its timer for leases is private, and runs as soon as the process does |
| The leader asks owners that have no lease | It is exact, but helps only the leader. Shards, the store and writers would each need the same |
| **Each node holds back the news, if it sees signs of a stall** | It is in one place, and every user of the list of live members gets it. A death during a stall is seen a few seconds later |

Our first version had one sign: that the node's own renewal was late. That passed the simulation, where a stall is the same for all.
But in the real run 18 edges kept their leases, and one of those became the leader. We cannot tell whether its renewals were late. So a large group also takes many leases that end together for a sign.

`test/cases/region/etcd_stalls.py` pauses all voters of 24 edges for 5 s, three times. Counts were exact and nothing was flagged in any run.

| Build | The machine's load, on 32 cores | Leases lost | Stalls that moved partitions | Worst data age, with windows of 30 s |
|---|---|---|---|---|
| c4dd60a3 | 150 to 540 | 72 | 3 of 3 | 81 s |
| With the fix, beside that run | The same | 73 | 0 of 3 | 63 s |
| With the fix | 270 to 360 | 73 | 0 of 3 | 69 s |

Both runs with the fix still failed the script, which allows no partition to move. In each, one edge went silent for over 4 s during a merge, 12 and 30 s after a stall, and was replaced. We put that down to the machine's load, but did not prove it.

## Looking for a loss

We read the code that closes, skips and publishes segments again, and found no way for one to be closed short, or to stay in doubt once its holders are back.
[A simulation](lapsed-leases.patch) restarted 8 to 12 edges twice each, one every 3 s with up to four down at a time. It had slow shards and merges, stalls of etcd, and times when all but the voters lost their leases.
Each of 24 seeds counted every span once and ended with nothing in doubt. It is not among the tests, since a seed takes 20 s or more.

## On separate machines, with the first fixes

The run at 286deec3 had no wave of lost leases before the restarts. It still failed: two commits came at ages of 244 and 397 s, and the region refused its load.

- **It had no room before the first restart.** Its merges took 24, 41 and 72 s. Each waited for one slot, which took 60 s on an edge whose memory was nearly full. The next took 28 s, and the median 6. In the first window no slot had taken over 14 s.
- A voter was the leader, since it had taken the role while the region was small.
- Our script started 12 edges before their old processes had closed their ports, so those stayed down. All five voters were also down at once, and shards skipped ranges when the group started again ([D683](bugs/D683-shards-skip-holders-of-another-term.md)).

The leader now merges the largest slot, and voters give their roles up. Neither has been timed.

## What is left

A replay of 80 s of this log took about 30 s on an idle region. About 13 s of that was computing in the process, against 6 for a shard that has the dictionaries of all 83 writers already.
A shard that is behind also waits at every log position for the slowest of 83 holders. Its log now names that holder. To ask the other two holders instead, or for several positions at once, would be the next thing to try.
