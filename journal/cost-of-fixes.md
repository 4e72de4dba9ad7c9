# What the fixes since 2416ff7 cost

`go run ./bench --rate 500000 --windows 1 --seed 4171`, on an otherwise idle 32-vCPU AMD EPYC VM, alternately, three times each. Every run carried the rate and passed `check`.

| | 2416ff7 | 1571074 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 5,342; 4,895; 4,749 | 7,884; 7,569; 7,039 | 1.55 |
| Model, MB a window | 24.7; 24.5; 25.0 | 54.3; 54.4; 55.6 | 2.20 |
| Worst data age, s | 96; 96; 94 | 117; 115; 114 | 1.20 |
| Acknowledgement p99, ms | 34; 30; 29 | 31; 32; 83 | 1.08 |
| Peak memory of an edge, MiB | 3,972; 4,095; 3,753 | 5,127; 5,246; 4,803 | 1.29 |
| Bytes a span to disk | 324; 325; 326 | 366; 366; 366 | 1.13 |

Half of the extra CPU is between gathering and the merge (1,726 to 3,126 ns), and a fifth in profiles (449 to 951 ns). Most of the bytes are [traits](traits.md). The fixes were not measured one by one,
and the 83 ms is unexplained. One window does not show the memory of a full duplicate index. The fleet workload and small machines were not run.

An export looks for each cut call's other end in every model within 15 minutes. With windows of 5 s, that made a window of 620 spans/s take 1 to 3 s, on a busy machine.
The 20-minute mix exports every window from every center, and no longer ended within 40 minutes.
