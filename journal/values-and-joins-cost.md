# What an edge costs with shared values and the span index

**With [shared values](shared-values.md) and [one index for joins](one-index.md), models are about 30% smaller and meet their targets. CPU and data age are better than in release 1672ed94, but miss theirs.**

| Medians of three runs | Reference | Fleet | Target |
|---|---|---|---|
| Spans per edge CPU-second, as a multiple of 1672ed94's | **1.22** | **1.19** | 1.35 for the port; 1.55 in the design |
| Model, MB a window | 39.8 | 43.7 | 40; 45 for fleet |
| Worst data age, s | **106** | **112** | 102 for the port; 100 in the design |

The reference model has no room to spare: one of its three runs was over 40 MB, and only one seed was run.

## Method

The command was `go run ./bench --rate 500000 --windows 1 --seed 60217`, on an otherwise idle 32-vCPU AMD EPYC VM whose host has other tenants. Fleet added `--variant fleet` and `--profile`, and ran on another such VM.
The builds took turns, the release first, and each used its own load and `check`. All twelve runs carried the rate and passed `check` with nothing coarsened. No run is left out, and cells give the runs in order.

## The reference workload

| | 1672ed94 | 8a1e5dbd | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 10,029; 9,230; 8,090 | 7,991; 7,535; 7,098 | 0.82 |
| Model, MB a window | 59.0; 57.9; 58.3 | 39.8; 40.4; 39.5 | 0.68 |
| Worst data age, s | 120.3; 114.8; 114.5 | 109.2; 106.2; 106.4 | 0.93 |
| Acknowledgement p99, ms | 40.9; 40.7; 32.1 | 59.2; 40.3; 39.8 | 0.99 |
| Peak memory of an edge, MiB | 5,378; 5,198; 5,130 | 5,064; 4,812; 5,067 | 0.97 |
| Bytes a span to disk | 399; 395; 397 | 398; 399; 394 | 1.00 |
| Bytes a span to other nodes | 181; 200; 198 | 180; 172; 183 | 0.91 |
| Length of the whole run, s | 268; 325; 267 | 301; 282; 289 | |
| Waiting for the host, s, over all CPUs | 15; 100; 2 | 121; 6; 4 | |

| Stage, in ns a span | 1672ed94 | 8a1e5dbd | Ratio of medians |
|---|---|---|---|
| Inflate spans | 602; 590; 545 | 582; 596; 545 | 0.99 |
| Walk, and make the record | 1,782; 1,801; 1,545 | 1,381; 1,314; 1,245 | 0.74 |
| Gather, link, count, seal, merge | 4,082; 3,609; 3,285 | 3,057; 2,954; 2,789 | 0.82 |
| Profiles, from gzip to model | 1,210; 1,225; 1,075 | 1,141; 1,074; 1,026 | 0.89 |
| Sockets, disks, the scheduler | 1,687; 1,406; 1,114 | 1,330; 1,113; 1,062 | 0.79 |
| etcd and the garbage collector | 416; 401; 339 | 308; 297; 258 | 0.74 |
| In no stage | 249; 197; 188 | 194; 188; 175 | 0.95 |

Pair by pair, the gain was 1.26, 1.22 and 1.14 times. Both builds got faster from run to run, and the newer one always ran second, so that drift may flatter it. The quietest pair had the smallest gain.

The median fell by about 1,700 ns. Gathering and merging gave 650 of those, and the walk 470. The p99 of 59 ms is of the run that waited most for the host.

## The fleet workload

| | 1672ed94 | 65095f75 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 11,474; 10,387; 10,264 | 8,749; 8,170; 10,403 | 0.84 |
| Model, MB a window | 63.1; 61.6; 61.5 | 43.6; 43.7; 43.8 | 0.71 |
| Worst data age, s | 123.9; 119.6; 124.3 | 111.6; 110.5; 118.8 | 0.90 |
| Acknowledgement p99, ms | 41.6; 33.7; 43.5 | 42.9; 40.7; 85.8 | 1.03 |
| Peak memory of an edge, MiB | 5,882; 5,748; 5,954 | 5,532; 5,060; 5,430 | 0.92 |
| Bytes a span to disk | 407; 401; 401 | 399; 404; 406 | 1.01 |
| Bytes a span to other nodes | 197; 205; 173 | 166; 200; 184 | 0.93 |
| Length of the whole run, s | 305; 363; 376 | 372; 351; 353 | |
| Waiting for the host, s, over all CPUs | 3; 8; 87 | 15; 113; 489 | |

| Stage, in ns a span | 1672ed94 | 65095f75 | Ratio of medians |
|---|---|---|---|
| Inflate spans | 563; 557; 546 | 611; 549; 629 | 1.10 |
| Walk, and make the record | 1,798; 1,714; 1,720 | 1,475; 1,421; 1,708 | 0.86 |
| Gather, link, count, seal, merge | 5,274; 4,689; 4,608 | 3,674; 3,355; 3,957 | 0.78 |
| Profiles, from gzip to model | 1,168; 1,195; 1,171 | 1,122; 1,070; 1,277 | 0.96 |
| Sockets, disks, the scheduler | 1,699; 1,283; 1,199 | 1,266; 1,173; 1,822 | 0.99 |
| etcd and the garbage collector | 687; 752; 821 | 407; 416; 678 | 0.55 |
| In no stage | 285; 197; 200 | 194; 186; 333 | 0.97 |

Pair by pair, the gain was 1.31, 1.27 and 0.99 times. The newer build's third run waited 489 s for the host, four times as long as any other, and was slower in every stage than its first two.
The host is the likely cause, but the run was not repeated. The other two pairs miss the target as well.

The CPU profile is flat. In the newer build's first two runs, system calls took under 6%, gzip's two inner loops under 7% together, and `memmove` 4%. No other function took 2% by itself.

## What to try next

To reach 1.35 times, the reference workload needs about 700 ns a span less, and fleet about 1,050. Data must show 4 and 10 s sooner.

- **Measure again.** Several changes for speed came after both builds, and are in none of these figures: [cheaper fingerprints of profiles](cost-after-the-port.md), more room between garbage collections (21073dad), and [trees that cross the link during the merge](early-parts.md).
- **Gathering and merging** is two fifths of an edge's time. [The comparison with b28d206d](cost-after-the-port.md) has the stages in which that commit was cheaper.
- **[Stored slots](stored-slots.md)** take work from the leader between the merge and the commit. They are kept as a patch, and their gain at this rate is unknown.

## Not measured

One window does not show the memory of a full duplicate index. The two changes were not measured apart, nor apart from the fixes that came with them, and these runs do not show where data age is spent.
Searches, counts in the rings, other seeds and small machines were not run.
