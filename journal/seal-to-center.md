# Data age and acknowledgement time on small machines

All figures: one region of six 2-core virtual machines, the reference workload at 500,000 spans/s, one run each. The
machines' speed differed by a factor of two or three, and their network ran through a tunnel that used their cores.

## The problem

A window's oldest span is 80 s old at the seal, so 110 s leaves 30 s for everything after. The first run took 34 to
47 s: 17 to 27 s to commit, and the rest to ship and apply. Acknowledgement p99 was 450 ms, against 50.

## Data age

Timing each step on each node showed that the mean was fine and the slowest node was not:

| Step | Fastest node | Slowest node |
|---|---|---|
| Write the partial model | 1.7 s | 5.6 s |
| Merge a sixth of the key ranges | 3.5 s | 13.1 s |

Ranges were dealt out in equal shares, and merged on one core to spare the other for intake. Now a node takes the next
range when it is free, and two at a time, so that fetching overlaps merging. A commit then took 10 to 11 s, and data age
was 105 to 107 s. The first full window of a region still took 114 s.

Considered and not built: sealing most of the partial model early. A trace is fitted 10 s after its last span, so the
window's bulk is complete only about 4 s before the seal.

## Acknowledgements

| Change | p99 of the run | A typical second's p99 |
|---|---|---|
| None | 451 ms | 100 ms |
| Four Go processors on the two cores | 504 ms | not taken |
| Ranges handed out as above | 237 ms | not taken |
| Pulls spread over the second | 207 ms | 35 to 60 ms |

The wrong guess was Go's scheduler: that a shard's 10 ms time slices held up the goroutines of an acknowledgement.
More processors changed nothing. The histogram gave the cause away: about 15% of appends were slow, and the rest were
not. At each cut every owner pulled 9 MB from the others at once, and segments' small messages queued behind them. An
owner that is up to date now spreads its pulls over 700 ms, and starts with a different writer than its neighbours.

What is left is the 10 s of each merge, in which a second's p99 is 150 to 350 ms. Slowing the merge would mend that, and
cost the data age.

## What the simulation found

- **The deadline was a second short.** Cuts land 10 ms after each second, so one that held spans acknowledged 9.5 s
  after a window's end was dated past the 10 s deadline. The seal now goes by the earliest time at which a range can
  have been acknowledged. That also covers a dead writer's tail, which is cut several seconds late.
- **Nodes that were only away caused double counts.** With all three holders of a fingerprint file down, a shard waited
  a minute and then counted without it. Now it leaves those spans out and has their segments cut again, and each
  file's groups are listed in etcd so that other spans are not held up.
- **Patience added up.** A shard waited 25 s for each unreadable segment in turn, so five nodes away held a commit
  for 137 s, in 2 seeds of 64. Once it has given up on one, others with two holders away get a single try.
- **A lost segment can hold late spans.** In about 1 run of 40 with five of eight nodes destroyed, the window before the
  loss lacked a span and showed as complete. The mark then reached back over the duplicate horizon. That was too short, since
  a span may be a day late, and it now reaches back a day.

## From the commit to the center

With eight regions on 2-core machines and three 4-core centers, 18 to 22 s passed from a commit to `applied_at`. Only
8.5 s of that was the link. The difference was made before the first byte left, and the center began to patch and
decode after the last one came. The center's nodes used 0.67, 1.07 and 1.2 cores, because a hash of its name chose a
region's node, and a region never went back to a node that had been away.

Commit 3caf5bd makes these steps overlap the transfer:

- A model without its names needs no difference, so it starts at once. The names follow when they are ready.
- The trees go last, and the center sums a model whose reads wait for their chunks. Storing and confirming still begin
  only when the whole file matches its hash. If no chunk comes for 3 s, the early work is dropped and done again later,
  so that a cut region does not hold up the others.
- The center deals regions out to its live nodes, and says in its reply to a heartbeat when one should move.

`BenchmarkCommitToApplied` in `internal/center` sent two reference models of 36.6 MB, 18.3 MB on the link, at 20 Mbit/s and
150 ms. Edges and centers shared one process and four cores of a busy 32-vCPU AMD EPYC VM, with disks in memory.

| Seconds from commit to applied | Before | After |
|---|---|---|
| One region | 13.4 | 9.2 |
| Four regions on one node: the first | 14.5 | 9.4 |
| Four regions on one node: the last | 17.9 | 13.2 |

An earlier pair of runs, on a busier machine, gave 21.0 and 12.8 s for one region, and 18.1 and 13.8 s for the last of four.
The link alone takes about 8 s, so one region's other steps fell from about 5.4 s to 1.2 s. The old steps were not timed
one by one. The new ones are in debug logs:

| Step | One region | Four regions |
|---|---|---|
| The difference of the names, beside the transfer | 0.1 s | 0.5 to 0.8 s |
| Patching and summing, from about 2 s into the transfer | 6.6 s | 6.5 to 10.4 s |
| Checking, storing and the transaction | 0.5 s | 0.2 to 0.8 s |

The two models share their profiles, so their difference was cheap. It took 0.6 to 1.4 s for a model whose names were all new.
The gain on real machines was not measured.

Summing four models at once instead of two gained nothing: all four took 13.1 to 13.7 s. So what is left with four regions
on a node is the center's CPU. Storing the guide after the transaction was not built, since it would need a file of its own.

The first version named the upload of a model's bytes by their hash. The catch-up test sends the same model in every window,
and there confirming one window deleted the next one's chunks. The name now comes from the window's entry.
