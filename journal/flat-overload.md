# Flat overload

[The first quota](overload.md) kept a region alive under overload. This is about keeping it at its capacity, and about who is refused.

## The problem

One edge on one core was offered 400,000 spans/s of the reference workload. It took 140,000 a second in the first minute and 45,000 in the second.

Our guess was the controller: nothing was refused until a shard was 20 cuts behind, and those were cuts of a flood. We mended that first, and the same run
took 188,000, 106,000 and 28,000. The cause was memory. The live heap had reached the collector's limit, and the collector runs at the usual priority, so the shard and the
merge got what was left. [The memory budget](memory-budget.md) has that half.

## The limit

| Change | Why | What it gained |
|---|---|---|
| Begin at 10 cuts that are 15 s of the shard's work | 20 cuts of a flood are a minute of work, and draining that is a minute far below capacity | Only in the model of `pace_test.go` |
| Average the speed over a minute, and drain a backlog of 10 to 35 s at under 9% | A minute takes its capacity plus the change in the backlog. So the backlog must shrink slowly | The same |
| A ceiling from memory | Without it a window filled before its end, and intake stopped until the commit | One core: from 237,000 and then 0 for a minute, to 199,000, 145,000, 132,000 and 83,000 |
| Under a limit, read only a quarter of a window past the seal | The 83,000: commits took over a minute, and the limit knew only the shard | Not measured by itself |
| Guess the speed anew only after the backlog is gone | Between two merges a shard reads at twice its mean, and we took that for a recovery | In the model, the lag settles at 34 cuts, not 98. On four 2-core machines at 750,000, the build before it took 434,000, 796,000, 450,000 and 74,000 |

The cost is data age: an overloaded region keeps 10 to 35 s of backlog, where it aimed at 8.

We also thought of estimating capacity from CPU time, which would be right from the first second. It is wrong on a machine that is shared, or whose shard is one thread of many cores.

## Goodput against offered load

**The target, 90% of capacity in every minute, is met in the model and missed on real processes.** The machine's load was 100 to 190 on 32 cores. An edge bound to one core got 60 to 95% of it, and the
senders often fell behind, so no run has a steady capacity to compare with. These are thousands of spans a second, by minute, without profiles. The ceiling of one such edge is 147.

| Edges | Offered | Taken | Build |
|---|---|---|---|
| One | 100, of the cardinality workload | 96, 99 | Last |
| One | 300 | 199, 145, 132, 83 | Before the last two changes |
| One | 550 | 170, 65, 77, 75, 95 | Before the last; it got 60 to 90% of its core |
| One | 550 | 196, 99, 70, 83, 114 | Last |
| Three on one core | 220 | 122, 140, 196, 167 | Before the last two; the senders were the limit for two minutes |
| Three on one core | 440 | 109, 158, 219, 152 | The same |

The first minute overshoots, and the next ones pay for it. No merge has happened by then, so the shard's speed leaves out as much as half of the work: one core took 35 to 80 s to merge a whole region's window.
Four separate 2-core machines at 500,000 spans/s took nearly all of it without a stall, but pushed back for 24 to 50 s of each minute, on the build before the last change.
With that change, at 750,000, they took 436, 510, 172, 143 and 401 by minute, with commits of 35 to 63 s. That is no stall, and not flat either.
Next we would charge each byte, as it is read, with what its merge cost last time. That would also end the swing within each minute, where intake falls to a third during the merge.

## Who is refused

The quota was one bucket, so the sender with the most attempts won. A request must be judged before it is read, when only its connection is known.

| Option | |
|---|---|
| A bucket for each sender | Wastes what light senders leave, unless it is divided anew all the time; and 15,000 senders each get less than a request |
| A fair queue | Requests that wait hold memory |
| **One bucket, and a level for each sender that rises with the logarithm of its recent bytes** | Heavy senders hold the bucket at their level, so light ones always find enough. It costs nothing while there is no limit |

A connection remembers the service of its last request, and its level is by the mean of both. In `quota_test.go`, 1,000 instances of one service offer four times the limit, and two
other services get over 90% of what they offer. A connection that is not known yet stands at its host's level, or reconnecting would win. A Collector's mixed batches have no service: refusing part of a request
would need OTLP's partial success, which senders do not retry.

Profiles were first sure of an eighth, as they are a tenth of the CPU. They are over half of the stored bytes, so that cut them to a quarter in any flood of spans. They now have half.
They also have their own queue for decoding and half of the requests' memory, since a flood of them can fill a core before any shard is behind.

On one real edge bound to one core, a sender of 20,000 spans/s kept 19,000 to 20,000 in every 10 s after the first, beside a flood of 400,000 spans/s and beside a flood of profiles.
20 and 12 attempts a second failed in its worst 10 s, and none in most. The flood of spans fell to 14,000 a second meanwhile.

## What a refusal costs

gRPC lets a sender push 64 KiB of each call unasked, which is a whole batch. Fewer streams would not help: refusals are quick, so the same number come in turn.
A small window for all would cost every request a round trip. So a connection's window falls to 2 KiB at its first push-back, for 10 s. A refused request of 60 kB then puts under 4 KiB on the wire.
We did not measure the CPU that this saves. Refused HTTP bodies are still read and thrown away, or their senders would not see the answer.

Node's and Python's gRPC exporters sent 300 and 146 requests through such changes. Only the three that Node was refused were lost, as it never retries.

## The greatest age of a connection

With an age of 0.3 s, Node's exporter used 68 connections for 153,600 spans and Python's 59 for 81,920, and neither lost one. The age is 3 to 6 minutes,
so 15,000 senders make 55 handshakes a second. After a restart under 2,400 direct senders, an edge had 14 connections, 110 after 3 minutes and 928 after 5. None of 168,000 requests was given up,
but 146 attempts failed, the last with a reset connection. We did not find out whether that was at the restart or at a renewal.

## On separate machines

The pace above has been [replaced](quick-recovery.md#the-pace), and [turns](no-burst.md) keep a seal within a control group's quota. These runs are of three 2-core VMs, which carry about 500,000 spans/s of the reference workload, to judge by the first row.
Those of spans began with two minutes at 280,000. Figures are thousands of spans a second, by minute.

| Senders | Offered | Taken |
|---|---|---|
| Give up after a round of the nodes | 560 | 561, 438, 482 |
| The same | 1,120 | 190, 231 |
| Retry, with 6,144 requests in flight | 840 | 487, 350, 344; in a later run 656, 473, 380, 369 |
| The same, with 12,288 | 1,680 | 238, 187; and 236, 219 |
| Retry, with ten times the profiles, from a cold start | 300 | 159, 131, 143, 157, 139, 129, and 680 to 880 profiles a second |

With many profiles nothing decays, though we did not measure that capacity. **For spans the target is missed: a region takes 70% of its capacity at 1.7 times, and 40% at over twice.** The shards were never idle. A span had become three to four times as dear.
A refused batch is lost or comes a minute late, so most traces are in pieces. Each piece waits for the seal, is a tree of its own and has keys to be joined by: models grew from 22 to 57 MB.
No quota mends that. We would next try two things.

- **Answer late instead of refusing.** Senders with a bounded number of requests would slow down and stay in order. It only works while that number is under 3 s of the region's rate, and windows would need a mark for it.
- **Keep only counts and percentiles** in a window in which most requests were refused. Its trees are of little use.

What did help:

| Change | Why | What it gained |
|---|---|---|
| A refusal that every node would give is held for a second | One cost 60 µs in the edge and as much in the tunnel. A sender tries the next node at once, and an HTTP body has crossed before it can be refused | With ten times the profiles, eight edges had taken 102,000 spans/s. Three now take 140,000, with cheaper profiles too. Not measured by itself |
| The speed is corrected by the share of a core that turns get now | Intake that is 15% too high halves the shard's share, and that showed only after the next merge. Intake then stopped for 20 s | No stop in any later run. In the model of `pace_test.go` the worst minute goes from 89% to over 90 |
| Under push-back, slow nodes take fewer requests | One node was 107 s behind and the others 47, with idle time | Lags of 9 to 43 s in the next run. Not measured by itself |
