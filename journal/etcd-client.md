# Reaching etcd while a voter is silent

## The problem

A paused or cut-off voter keeps its connections open. etcd's client spreads calls over all voters and cannot repeat a
write, so each call sent to the silent one waits out its timeout, and ends with an unknown outcome. The region's
leader writes a cut every second, and every lease must be renewed within 4 s.

## What we compared

Both are in commit a8d27eb: `go test ./internal/node/coord -run - -bench SilentVoter -benchtime 1x`. A node that is no
voter writes every 10 ms for 20 s, with a 1 s timeout, while one of three voters stops answering it. One run each, on a shared
32-vCPU AMD EPYC VM.

| Client | A write when healthy | Time stalled | Writes with unknown outcome |
|---|---|---|---|
| `clientv3`, asking for 1 s keepalives (gRPC raises that to 10 s) | 2.5 ms | 10.6 s | 11 |
| Ours: ask the next voter too after 250 ms | 2.7 ms | 0.25 s | 0 |

Sending a write twice is safe only if it runs once. So each transaction is wrapped in another, which checks and writes
a receipt with a serial number. A second copy finds the receipt and returns the first one's outcome. The same receipt
blocks a copy that a paused voter proposes minutes later. It costs one small extra key per transaction.

We kept ours and deleted the rival (338b128). It also covers the death of etcd's leader, when proposals that were
forwarded to it vanish: callers see a delay, not an error.

## With real processes

At 53b66fb, `go test ./internal/node/store -v -run Processes -faults 50 -seed 5` ran three voters and one other node,
all racing to add numbered files. No number was given out twice, and every acknowledged file (over 9,700) read back. This is the
longest gap between that other node's successes, which includes races that it lost:

| Fault on a voter | Times | Median | Worst |
|---|---|---|---|
| Paused for up to 6 s | 8 | 0.25 s | 0.42 s |
| Killed | 9 | 0.23 s | 1.4 s |
| Back with an old disk | 6 | 0.34 s | 1.0 s |
| Back with an empty disk | 9 | 0.24 s | 1.5 s |
| All killed, and one voter again while they recover | 7 | 2.2 s | 3.6 s |

In earlier runs a pause cost up to 1.8 s, which is about one election.

## A gap we found by reasoning

Watches follow the voter that last answered, and we first relied on lease renewals to keep that choice fresh. But a
follower whose disk is stuck still forwards renewals, while its watches stand still. Each node now also makes a
linearizable read every 2 s. No test covers a stuck disk under etcd.
