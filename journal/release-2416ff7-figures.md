# Release 2416ff7 on one machine

These figures are of release 2416ff7, measured on builds shortly before it, and the targets are those of that time. [Performance](../docs/reference/performance.md#one-machine) has the current ones.

An edge took 4,900 ns of CPU a span on the reference workload and 5,300 to 5,600 on fleet. That is 1.6 to 1.8 times as fast as the first release, `2a0b32d`.
[Towards the roofline](roofline.md) has the profile, and what to try next.

These ran on a 32-vCPU AMD EPYC VM. A region is three edges, a center and the load, at 500,000 spans/s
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

## Stages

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

## Variants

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

## Files

Seconds for `tracefold fit --out m FILE` and `tracefold regenerate m >/dev/null`, the worse of two runs. The builds took turns on 8 cores of a busy machine.

| File | `fit` | `2a0b32d` | `regenerate` | `2a0b32d` | The same on one core | `2a0b32d` |
|---|---|---|---|---|---|---|
| Hotel Reservation capture | 0.23 | 0.40 | 0.14 | 0.25 | 0.15 | 0.24 |
| Astronomy Shop capture | 0.42 | 0.86 | 0.57 | 0.55 | 0.71 | 0.61 |
| Train Ticket capture, 325,859 spans | 0.59 | 1.40 | 0.72 | 0.87 | 1.24 | 1.16 |
| 614,590 regenerated reference spans, 840 MB | 3.4 | 8.6 | 2.3 | 5.8 | 4.5 | 7.2 |

`tracefold export` of 1.8 million reference spans, which are 2.5 GB, took 13 to 25 s in four runs on the busy machine, against 20 to 33 s. [The center](../docs/internals/center.md#speed) has the cost of applying a model.

Without the JSON, **one core regenerates 190,000 spans a second, and the target is a million**; `2a0b32d` did 490,000. That is over the first 6 million spans of a reference minute.
`go test ./internal/model/regen -run '^$' -bench Traces -cpu 1 -benchtime 1x` times the whole minute.
