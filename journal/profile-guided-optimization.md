# Profile-guided optimization

**Decision:** the build uses no profile. It gained 3.7% in one pair of runs and 0.4% in the other. Before the runs, we had asked for 3% in both.

## The question

Go's compiler reads `cmd/tracefold/default.pgo` if it exists, and inlines and devirtualizes the calls that are hot in it.
Earlier trials ([one](edge-speed.md), [another](roofline.md#what-gained-nothing)) showed no steady gain, but the edge has been rebuilt since.
[One measurement](intake-after-fixes.md#the-whole-edge-on-the-fleet-workload) of the rebuilt edge used a profile, and did not time it by itself.

## The method

We built `a7ad633c` with and without a profile. The profile (358 KB) merged one minute of three edges under `bench` at 500,000 spans/s with one minute of three edges on separate machines.
Both parts came from slightly earlier commits.

The two builds ran at the same time, each on six cores and in its own network namespace, so that other work on the 32-core VM would weigh on both alike.
The second pair swapped their cores. Data was kept in memory. All four runs passed `check`.

```sh
go build -pgo=off -o without ./cmd/tracefold
go build -pgo=edges.prof -o with ./cmd/tracefold   # bench --profile writes such a file
taskset -c 20-25 go run ./bench --binary ./with --tools ./without --dir TMPFS --rate 150000 --windows 1 --seed 8101
```

## The results

The stages are in ns of edge CPU a span. Fixed costs weigh more at this rate, so the figures do not compare with those at 500,000 spans/s.

| | Seed 8101, without | Seed 8101, with | Seed 8102, without | Seed 8102, with |
|---|---|---|---|---|
| Inflate spans | 401 | 395 | 380 | 388 |
| Walk, and make the record | 1,118 | 1,121 | 1,053 | 1,075 |
| Gather, link, count, seal, merge | 3,090 | 3,101 | 2,776 | 2,782 |
| Profiles, from gzip to model | 1,725 | 1,684 | 1,732 | 1,665 |
| Sockets, disks, the scheduler | 2,309 | 2,236 | 2,314 | 2,293 |
| etcd and the garbage collector | 421 | 303 | 278 | 257 |
| In no stage | 1,020 | 885 | 740 | 778 |
| **All** | **10,083** | **9,725** | **9,273** | **9,238** |
| Spans per edge CPU-second | 99,175 | 102,832 (+3.7%) | 107,835 | 108,252 (+0.4%) |

Walking and gathering, where inlining should help most, were no faster in either pair. Of the first pair's 358 ns, 253 were in etcd, the garbage collector and no stage, and the second pair did not repeat that.
The profiles stage was 2 to 4% faster in both, which is under 1% of the whole.

## The cost

A new profile recompiles every package, including the standard library and all dependencies. That took 322 CPU-seconds, or 4 minutes 22 seconds on a busy machine.
We did not time a build from an empty cache without a profile. The profile would also have to be made again as the hot code changes.

## When to try again

Two pairs cannot tell a gain of 1 or 2% from none, and we did not measure the fleet workload or the center.
Try again when the hot code has stopped changing, with a profile of the same commit, at the full rate and on an idle machine.
