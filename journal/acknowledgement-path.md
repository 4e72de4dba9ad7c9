# The acknowledgement path: segments or JetStream

## The problem

A span is acknowledged once it is synced on two nodes. The whole edge may spend 10 µs of CPU on it, and the p99 must stay
within 50 ms, or 250 ms while a node dies. An existing replicated log would spare us much of our 2,700 lines, so
we built both.

| Commit | |
|---|---|
| addbef8 | Replicated segments |
| 040b842 | The rival, on embedded NATS JetStream 2.14.6, and one driver for both, in `bench/ackpath` |
| 5644e7a | The rival's resends back off. The last commit that changes it; check this one out to repeat the comparison |
| cc8687f | The rival is deleted |

The rival has three replicas, file storage, a sync on every write, mutual TLS between nodes, no compression and an in-process
client. (Newer NATS releases need Go 1.27.) We tried one stream for the region, and one for each node, led by that node. It was
also given our 15 ms group commit, by joining frames into one message.

## Measurements

Three processes with `GOMAXPROCS=2`, each making 70,000 spans/s of 70 bytes at random times, on a shared 32-vCPU AMD EPYC VM
(load average 10 to 48). Two comparisons ran at a time, on one disk. Each run is 15 s, and then the leader gets the signal: the
keeper's node, the shared stream's leader, or JetStream's meta leader. The stall is the slowest append on the other two nodes.
Cells give every run.

| Path | Spans a frame | CPU a span, µs | p99, ms | Stall, SIGKILL | Stall, SIGSTOP |
|---|---|---|---|---|---|
| Segments | 512 | 2.77, 2.63 | 23, 24 | 39 ms | 44 ms |
| Segments | 50 | 2.83, 2.87 | 25, 27 | 45 ms | 58 ms |
| A stream a node, group commit | 512 | 5.15, 5.31 | 27, 50 | 36 ms | 66 ms |
| A stream a node, group commit | 50 | 4.29, 3.97 | 27, 27 | 31 ms | 35 ms |
| A stream a node, a message a frame | 512 | 7.49, 8.35 | 150, 19 | 61 ms | 22 ms |
| A stream a node, a message a frame | 50 | nothing acknowledged within 30 s, in three runs | | | |
| One stream, group commit | 512 | 5.89, 4.60, 4.59 | 47, 36, 32 | 8.2 s | 5.2 s |
| One stream, group commit | 50 | 4.21, 4.29, 3.51 | 41, 21, 31 | 6.0 s | 21 s |

In 10 s of load, `strace -c` counted 11,250 syncs for a stream a node with group commit, and 4,043 for segments, etcd's included.

## Decision

Segments: they take 1.4 to 2 times less CPU than a stream a node, and the difference is 1 to 2.7 µs of the 10.

- **We expected the stall to decide it, and it did not.** It rules out one shared stream. But a stream a node, led by its only
  writer, has no election on its path either, and matches segments under both signals.
- That holds only while each node leads its own stream. The benchmark arranges it once, at the start. A product would have to move
  leadership back after every restart. We did not measure that, nor reading the data back.
- JetStream would be a second consensus system beside etcd, with its own membership and its own handling of old disks.
- We did not build on etcd's raft. With a group a node it is the same shape as the rival's best case, and its storage and
  transport would have been ours to write.

**A fault of the benchmark.** At first the rival resent after a fixed 1 s. Following an election those resends swamped it, and
thousands of appends failed. That was ours, not JetStream's, so the SIGKILL stalls of the shared stream are from runs after 5644e7a.
The collapse with one message for each 50 spans remained with the backoff.

## What a segment costs

| Beat | CPU a span, µs | p50, ms | p99, ms |
|---|---|---|---|
| 5 ms | 3.65, 3.55 | 3 | 19, 14 |
| 15 ms | 2.68, 2.86 | 10 | 27, 20 |
| 25 ms | 2.40, 2.43 | 16 | 34, 44 |

15 ms stays: 25 ms saves 0.35 µs, but leaves almost nothing of the 50 ms for intake. Other runs at 15 ms gave up to 3.56 µs, so
compare only figures from one table.

- An almost idle node uses 33 ms of CPU a second, etcd's included. That is 0.5 µs a span at this rate.
- The first profile put 34% in `pwrite`. After a 40 s warm-up it was 12%. The likely cause is this VM's price for touching a page
  for the first time, which ends once deleted segments give pages back. Then TLS with its system calls is 32%, and `fsync` 16%.
- Go's TLS makes a system call for each 16 KiB. Joining them under TLS gave 3.40, 2.84, 3.56 and 3.22 µs against 3.48, 3.06,
  3.56 and 3.26 in runs side by side. 2.5% did not pay for the code, which was not kept.
- In a loop of 72 KiB writes and syncs, `fdatasync` and `fallocate` saved nothing. `O_DIRECT` took 100 to 140 µs of CPU against
  160 to 200, but needs aligned frames and sends the shards' reads to the disk. It is the next thing to try.
