# The figures of release 2416ff7

The manual gave these until it had figures of a later build. They are the last that cover every variant of the workload on separate machines.

## Release 2416ff7 on one machine

This section is of release 2416ff7, measured on builds shortly before it. The variants and files have not been measured since.

An edge took 4,900 ns of CPU a span on the reference workload and 5,300 to 5,600 on fleet. That is 1.6 to 1.8 times as fast as the first release, `2a0b32d`.
[The journal](roofline.md) has the profile, and what to try next.

These ran on the same kind of VM. A region is three edges, a center and the load, at 500,000 spans/s
with default settings. The two workloads ran at once, each on 16 cores, and shared one disk. `2a0b32d` and `5cd6c29` took turns three times, with a fresh seed
for each round. Each run measured the region's first whole window, so the duplicate index was not full, and [later models](../docs/reference/fidelity.md) can be smaller.

```sh
go build -o new ./cmd/tracefold    # at 5cd6c29; and OLD, from a checkout of 2a0b32d
taskset -c 0-15 go run ./bench --windows 1 --seed SEED --binary OLD --tools new &    # then --binary new
taskset -c 16-31 go run ./bench --windows 1 --seed SEED --binary OLD --tools new --variant fleet
```

**Only two rounds count.** In the second the host withheld much of the CPU, and neither build carried the rate: `5cd6c29` took 262,000 and 236,000 spans/s, and `2a0b32d` 145,000 and 76,000.
In the other two, `5cd6c29` passed `check` with nothing coarsened. `2a0b32d` was not checked, as it has no rows. Cells give those two rounds, and misses are bold.

| | Reference | `2a0b32d` | Fleet | `2a0b32d` | Target |
|---|---|---|---|---|---|
| ns of edge CPU a span | **4,897; 4,850** | 8,508; 7,555 | **5,332; 5,607** | 9,686; 8,842 | 3,300 |
| Ratio | **1.74; 1.56** | | **1.82; 1.58** | | 2.5 |
| Model, MB a window | 26.6; 26.7 | 23.4; 23.7 | **33.2; 35.7** | | 30 |
| Worst data age, s | 97; 96 | | **101; 102** | | 100 |
| Acknowledgement p99, ms | 37; 41 | 536; 192 | 35; 41 | 601; 193 | 50 |
| Peak memory of an edge, GiB | **3.9; 3.8** | 3.6; 3.2 | 4.3; 4.6 | 4.6; 4.7 | no more |
| Bytes a span sent to other nodes | 126; 134 | 119; 112 | 141; 129 | 124; 129 | |
| Bytes a span written to disk | 317; 327 | 302; 311 | 331; 334 | 312; 316 | |

The first release's acknowledgement times probably reflect the shared disk. With one region on the disk, its code had a p99 of 29 to 42 ms.

The baseline and the tuned Collector were not run again. **Derived from their [recorded](edge-speed.md#against-the-baseline-after-both-rounds) medians** of 103,142 and 21,196 spans per CPU-second,
the reference figure of 204,000 is 2.0 times the baseline's and 9.6 times the Collector's. The Collector keeps nothing durably and gets no profiles.

### Stages

Nanoseconds a span, in the same two rounds. The [limits](roofline.md#the-limits) are for the reference workload.

| Stage | Reference | `2a0b32d` | Fleet | `2a0b32d` | Budget | Limit: a kernel | Limit: the hardware |
|---|---|---|---|---|---|---|---|
| Inflate spans | 516; 555 | 796; 739 | 538; 554 | 789; 773 | 600 | 590 | 180 |
| Walk, and make the record | **820; 851** | 1,246; 1,177 | **871; 965** | 1,310; 1,260 | 650 | 480 | 80 |
| Gather, link, count, seal, merge | **1,852; 1,766** | 2,995; 2,670 | **2,147; 2,211** | 4,051; 3,779 | 500 | 240 | 30 |
| Profiles, from gzip to model | **473; 459** | 686; 666 | **444; 455** | 790; 704 | 300 | 230 | 80 |
| Sockets, disks, the scheduler | 866; 878 | 1,989; 1,579 | 900; 902 | 1,960; 1,566 | 1,050 | 720 | 270 |
| etcd and the garbage collector | 172; 153 | 149; 134 | **256; 328** | 166; 188 | 200 | | |
| In no stage | **197; 189** | 647; 590 | **178; 192** | 620; 572 | 0 | | |

### Variants

Each ran **once, at a reduced size**, on 8 cores of that VM with three other regions beside it: first `2a0b32d`, then `24a428a`, with the same seed. `--services` was 4.2 for each 1,000 spans/s.
An edge's fixed costs weigh more at these rates, so compare only within a row. The newer build passed `check` in each. The target was a ratio of 2.

| Flags of `go run ./bench --windows 1` | `--rate` | ns a span | `2a0b32d` | Ratio | MB a window | `2a0b32d` | Worst data age, s |
|---|---|---|---|---|---|---|---|
| None: gRPC and gzip | 200,000 | 6,332 | 10,028 | **1.58** | 10.6 | 9.3 | 88 |
| `--compression zstd` | 200,000 | 6,325 | 9,425 | **1.49** | 10.8 | 9.2 | 88 |
| `--compression snappy` | 200,000 | 5,917 | refused | | 10.6 | | 88 |
| `--compression none` | 200,000 | 6,755 | 10,805 | **1.60** | 10.8 | 9.2 | 88 |
| `--protocol http` | 200,000 | 6,191 | 10,699 | **1.73** | 10.4 | 8.9 | 88 |
| `--protocol json` | 100,000 | 11,682 | 21,355 | **1.83** | 6.2 | 5.2 | 85 |
| `--variant small-batches` | 200,000 | 7,227 | 13,987 | **1.94** | 10.4 | 8.8 | 89 |
| `--variant direct` | 100,000 | 8,683 | 17,789 | 2.05 | 5.6 | 5.4 | 84 |
| `--variant fat` | 50,000 | 14,626 | 20,406 | **1.40** | 2.7 | 2.7 | 82 |
| `--variant many-profiles` | 50,000 | 16,482 | 24,674 | **1.50** | 3.4 | 3.4 | 83 |
| `--variant cardinality --allow-coarsened` | 200,000 | 8,389 | 10,537 | **1.26** | 19.9 | 11.3 | **101** |
| `--variant hot` | 200,000 | 7,318 | 10,878 | **1.49** | 5.3 | 4.7 | 89 |

## Release 2416ff7 on separate machines

These are of `d04f86d`, shortly before release 2416ff7, with default settings. Edges were 2-core VMs with 8 GiB of memory and an 8 GiB disk. The link to the center had 20 Mbit/s, 150 ms round trips and 0.5% loss.
All traffic ran through tunnels on the same cores. Those and the rest of the system took about 0.5 of a core from an edge (0.8 with many profiles), on top of the figures below, and the hosts withheld up to 0.6 more.
Machines can differ in speed by a factor of two. Each row is one run with a fresh seed. Misses are bold.
Senders used no TLS, which these hosts would now require.

```sh
tracefold init --dir site --no-serve-tls --center c1 --region r1=e1,e2,e3,e4,e5,e6
tracefold load --edge r1=e1 --edge r1=e2 ... --rate 500000 --duration 21m --parts 2 --part 0 --record 0.rec    # and part 1, on another machine
tracefold check --center http://c1:7400 --max-error 0.011 --max-age 100s --deny-coarsened 0.rec 1.rec
```

**No run met the target for acknowledgements, and only direct met that for data age.** Data age is from a window's start to its `applied_at`.

**`check` finished only for many-profiles**, where it passed all but data age. For the other runs only a total was compared: in each row of the first table,
and in ten of the twelve regions, the center's windows held exactly as many spans as were acknowledged.

### One region

Each had one 4-core center. CPU is that of the last five windows; in the runs of 20, the duplicate index was full by then.

| Workload | Edges | Windows | Spans a second, offered and taken | Acknowledgement p99, by minute | Worst data age | Windows marked | Edge CPU a span | MB a window | Peak memory |
|---|---|---|---|---|---|---|---|---|---|
| Target | | | all | 50 ms; 100 on four | 100 s | 0 | | 30 | |
| reference | 6 | 20 | 500,000; all | **87 to 253 ms** | **107 s** | 0 | 7,200 ns | 23 to 24 | 3.4 GiB |
| reference | 4 | 20 | 500,000; **322,000** | **2 to 43 s** | **174 s** | **20** | 10,500 ns | 24 to **31** | 3.5 GiB |
| fleet | 6 | 20 | 500,000; **410,000** | **112 ms to 36 s** | **205 s** | **15** | 12,000 ns | 26 to **36** | 3.5 GiB |
| direct: 15,000 connections, without TLS | 8 | 10 | 300,000; all | **236 to 590 ms** | 97 s | 0 | 11,200 ns | 16; 19 at first | 2.4 GiB |
| many-profiles | 8 | 10 | 500,000; **208,000** | **21 to 34 s** | **167 s** | **10** | 24,900 ns | 18 to 26 | 3.0 GiB |

- The three runs that did not take their load pushed back, and their times include the retries. Fleet was carried for five minutes, and never recovered once it fell behind.
  At the end, one of its edges was losing 0.56 of a core to its host.
- Only fleet had a flag: one service in two windows, for the joins of its cut trees.
- The direct load came from one machine that was about 80% busy, which may add to its times.

### Twelve regions

Twelve regions of six edges took 6 million spans/s of the reference workload for ten windows, into one center of three 8-core nodes. With the load, that was 100 machines.
50 [operators](../bench/README.md#operators) queried meanwhile, and one center node was killed for a minute. Edges took 6,800 to 7,900 ns of CPU a span and at most 3.5 GiB. Models were 27 to 28 MB, and up to 31 after a death.

| Regions | Worst data age | Windows marked | Acknowledgement p99, by minute |
|---|---|---|---|
| Target | 100 s; 120 after a death | 0 | 50 ms; 250 at live edges after a death |
| Eight with no fault of their own | **155 s**; the median was 120 | **9 of 80**, in four regions that pushed back for 1 to 15 s at a time | **87 to 445 ms**, and **2 to 11 s** in four minutes with push-back |
| The leader destroyed 5 s before a seal | **152 s** | 0 | Not measured |
| Another edge destroyed 2 s after a seal | **169 s** | **3** | Not measured |
| Another destroyed 19 s before a seal | **156 s** | **2**; one or two services flagged in three | **466 to 600 ms** for first attempts that succeeded |
| The link cut for 190 s | 255 s; caught up 41 s after it came back | 0 | **97 to 287 ms** |

The load's own machines stalled during the last window in the first two regions that lost an edge, so their counts were not compared. The other ten had 3.15 billion spans.

A center node used 3 to 6 cores and up to 11 GiB. None of 26,420 queries failed, but with at most 11 minutes stored their p99 missed the targets:
**838 ms** for one service (100 ms), **2.3 s** for 20 traces and **2.8 s** for all services (500 ms). The medians were 32 to 68 ms.

Regions of over eight edges have not been measured on separate machines with this version. [The journal](scale.md) has earlier versions' figures, and what all these runs found.
