# What the fixes since 2416ff7 cost

`go run ./bench --rate 500000 --windows 1 --seed 4171`, on an otherwise idle 32-vCPU AMD EPYC VM, alternately, three times each. Every run carried the rate and passed `check`. Cells give the runs in order.

## From c298602d to a34b2be4

These had seed 60817. The later commits undo the fix of W194, and have small fixes that were not measured.

| | c298602d | a34b2be4 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 8,383; 7,914; 8,938 | 10,857; 8,394; 9,219 | 1.10 |
| Of that, the walk | 1,354; 1,401; 1,643 | 1,930; 1,592; 1,740 | 1.24 |
| Of that, profiles | 856; 907; 990 | 1,322; 1,094; 1,198 | 1.32 |
| Model, MB a window | 59.1; 58.6; 58.8 | 59.3; 59.1; 59.0 | 1.01 |
| Worst data age, s | 119; 115; 116 | 120; 115; 116 | 1.00 |
| Acknowledgement p99, ms | 82; 183; 71 | 60; 32; 34 | 0.42 |
| Peak memory of an edge, MiB | 5,072; 5,300; 5,053 | 5,403; 5,408; 5,442 | 1.07 |
| Bytes a span to disk | 383; 384; 383 | 396; 396; 396 | 1.03 |
| Bytes a span to other nodes | 166; 185; 177 | 159; 181; 202 | 1.02 |
| Waiting for the host, s | 12; 15; 183 | 26; 2; 4 | |

CPU is higher in every pair, but the ranges overlap, so the size of that is uncertain. Those of profiles, memory and the disk do not overlap. None was traced to a fix, though the walk has the search for credentials.
The release waited more for the host, which may explain its p99. The benchmark begins on a whole minute, and the newer build happened to carry 13 to 20 s more load before it, which may add to its memory.

## From 732badbd to d89d49a0

These had seed 60817. d89d49a0 has version 5 of the model, the blanking of credentials, the digests of requests and the end of the leader's stall. The fixes of H2, G10, N8 and N9 came after it.

| | 732badbd | d89d49a0 |
|---|---|---|
| Edge CPU, ns a span | 8,846; 8,345; 7,581 | 8,771; 7,678; 7,413 |
| Of that, the walk | 1,245; 1,218; 1,130 | 1,619; 1,369; 1,320 |
| Model, MB a window | 56.2; 56.4; 56.5 | 58.7; 58.3; 59.3 |
| Worst data age, s | 124; 115; 114 | 116; 114; 114 |
| Acknowledgement p99, ms | 58; 35; 33 | 49; 32; 30 |
| Peak memory of an edge, MiB | 5,681; 5,485; 5,439 | 5,140; 4,990; 4,932 |
| Waiting for the host, s | 108; 13; 3 | 151; 2; 2 |

The new median lies inside the old range, and each round was quieter than the last, so these runs show no change in CPU. The walk is dearer in every pair, by 150 to 370 ns, which fits the search for credentials.
Models grew by 4%, and peak memory fell by 9%.

## At c462a616

The VM's host was busy in some runs. The last row is how long the VM's CPUs, added up, waited for the host's during the whole run of 260 to 360 s.

| | 2416ff7 | c462a616 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 5,092; 5,720; 6,238 | 7,257; 10,023; 7,431 | 1.30 |
| Model, MB a window | 24.9; 25.0; 24.5 | 54.5; 54.5; 54.5 | 2.19 |
| Worst data age, s | 96; 98; 103 | 120; 125; 116 | 1.23 |
| Acknowledgement p99, ms | 34; 66; 73 | 76; 121; 38 | 1.16 |
| Peak memory of an edge, MiB | 3,884; 3,940; 4,183 | 5,718; 5,605; 5,656 | 1.44 |
| Bytes a span to disk | 326; 326; 324 | 382; 382; 382 | 1.17 |
| Bytes a span to other nodes | 120; 124; 135 | 146; 146; 157 | 1.18 |
| Waiting for the host, s | 6; 224; 1,058 | 206; 1,752; 77 | |

The ratio for CPU is uncertain: pair by pair it is 1.43, 1.75 and 1.19. Each build's worst run is the one that waited most, and the runs that waited least give 1.46.
The release was slower here than in the earlier measurement, and the newer build about the same, so 1.30 against 1.55 shows no gain.
For both builds, acknowledgement p99 rose with the waiting, so these runs do not show whether the fixes changed it.

Since 1571074, the median of peak memory has grown by 530 MiB, and a span takes 16 more bytes on disk. Neither was traced to a fix.

## Earlier, at 1571074

| | 2416ff7 | 1571074 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 5,342; 4,895; 4,749 | 7,884; 7,569; 7,039 | 1.55 |
| Model, MB a window | 24.7; 24.5; 25.0 | 54.3; 54.4; 55.6 | 2.20 |
| Worst data age, s | 96; 96; 94 | 117; 115; 114 | 1.20 |
| Acknowledgement p99, ms | 34; 30; 29 | 31; 32; 83 | 1.08 |
| Peak memory of an edge, MiB | 3,972; 4,095; 3,753 | 5,127; 5,246; 4,803 | 1.29 |
| Bytes a span to disk | 324; 325; 326 | 366; 366; 366 | 1.13 |

Half of the extra CPU is between gathering and the merge (1,726 to 3,126 ns), and a fifth in profiles (449 to 951 ns). Most of the bytes are [traits](traits.md). The fixes were not measured one by one,
and the 83 ms is unexplained.

## Not measured

One window does not show the memory of a full duplicate index. The fleet workload and small machines were not run.

## Exports

An export looks for each cut call's other end in every model within 15 minutes. With windows of 5 s, that made a window of 620 spans/s take 1 to 3 s, on a busy machine.
The 20-minute mix exports every window from every center, and no longer ended within 40 minutes.
