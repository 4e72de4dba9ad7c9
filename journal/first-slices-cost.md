# What the first slices of b28d206d cost

**With the [first slices](porting-in-slices.md), an edge takes the same CPU as release 1672ed94, within the noise, and about a tenth more memory.** The walk is faster, but that does not show in the total.

## The runs

The command was `go run ./bench --rate 500000 --windows 1 --seed 48211`, on an otherwise idle 32-vCPU AMD EPYC VM. The builds took turns, three times each, and each used its own load and `check`.
Every run carried the rate and passed `check` with nothing coarsened. Cells give the runs in order.

| | 1672ed94 | 1a36e543 | Ratio of medians |
|---|---|---|---|
| Edge CPU, ns a span | 8,994; 8,559; 8,811 | 8,921; 8,772; 7,865 | 1.00 |
| Model, MB a window | 56.9; 56.2; 56.0 | 56.1; 56.9; 56.4 | 1.00 |
| Worst data age, s | 118.5; 114.6; 118.1 | 117.5; 115.7; 114.0 | 0.98 |
| Acknowledgement p99, ms | 41.0; 32.9; 139.3 | 42.3; 43.2; 40.5 | 1.03 |
| Peak memory of an edge, MiB | 5,147; 5,513; 5,386 | 5,993; 5,972; 5,568 | 1.11 |
| Bytes a span to disk | 396; 395; 396 | 408; 407; 408 | 1.03 |
| Bytes a span to other nodes | 194; 184; 212 | 166; 182; 160 | 0.86 |
| Length of the whole run, s | 275; 261; 314 | 302; 268; 295 | |
| Waiting for the host, s, over all CPUs | 1; 8; 6 | 15; 31; 1 | |

| Stage, in ns a span | 1672ed94 | 1a36e543 | Ratio of medians |
|---|---|---|---|
| Inflate spans | 547; 559; 569 | 597; 581; 545 | 1.04 |
| Walk, and make the record | 1,555; 1,661; 1,680 | 1,491; 1,510; 1,340 | 0.90 |
| Gather, link, count, seal, merge | 3,746; 3,385; 3,524 | 3,766; 3,728; 3,296 | 1.06 |
| Profiles, from gzip to model | 1,078; 1,159; 1,144 | 1,161; 1,148; 1,035 | 1.00 |
| Sockets, disks, the scheduler | 1,458; 1,218; 1,279 | 1,294; 1,235; 1,094 | 0.97 |
| etcd and the garbage collector | 369; 390; 383 | 405; 388; 377 | 1.01 |
| In no stage | 241; 187; 232 | 207; 182; 178 | 0.78 |

Only four pairs of ranges do not overlap: the walk and the bytes to other nodes fell, and memory and the bytes to disk rose. The causes were not traced.
The bytes to other nodes are weak evidence, as [three runs of one build](cost-of-fixes.md#from-c298602d-to-a34b2be4) have ranged from 159 to 202.

The newer build waited more for the host in two of its runs. Its quiet run took 7,865 ns, against 8,994 for the release's quietest, so these runs may hide a gain. One run cannot show it.
The release's p99 of 139 ms is unexplained, as that run hardly waited.

The release's models were 59 MB with seed 91307, below. So the 56 MB here is no gain.

## What each slice is known to gain

The slices were not measured one by one in a region. These figures are from other runs, most of them on busy machines.

| Slice | Measured apart | In these runs |
|---|---|---|
| The faster walk | In `BenchmarkPath/reference`, parsing and encoding took 1,387 ns a span in the release, 705 in b28d206d and 866 merged. Those are medians of three runs with spelled values on, which are now off | The stage's median fell by 170 ns, where that benchmark suggests about 520. The stage now also finds the terms for search |
| [Search](search-index.md) | It is a cost. In b28d206d, finding the terms took about 128 ns a span, adding them to the file up to 69 more, and the index 11 bytes | The 12 more bytes on disk fit the index |
| [The window's fingerprints on disk](window-on-disk.md#the-port) | The heap at the seal of six million spans fell from 173 to 48 MB, and a late span from about 1,000 ns to 660. Fresh spans cost the same, or up to 17 ns more | No gain shows: peak memory rose, and this workload sends no late spans |
| JFR and OTLP profiles | Not measured. They add formats, and were not meant to gain speed | The stage of profiles is unchanged |
| Sign-in, the chart, Grafana's APIs, typed marks and the pages | Not measured | The benchmark does not measure them |

## What is still to come

In an earlier measurement of the same kind, with seed 91307, b28d206d took turns with the release.

| | 1672ed94 | b28d206d |
|---|---|---|
| Edge CPU, ns a span | 9,968; 8,570; 8,842 | 5,818; 6,336; 5,646 |
| Model, MB a window | 59.0; 59.1; 58.9 | 38.8; 39.6; 39.0 |
| Worst data age, s | 120; 115; 115 | 101; 100; 99 |
| Peak memory of an edge, MiB | 5,359; 5,447; 5,369 | 6,703; 6,173; 6,363 |

So nearly all of its gain must lie in what has not come over, such as shared values, the span index and stored slots. It also lacks the release's fixes, which have a cost of their own.

The targets for CPU and models are now 5,700 ns and 40 MB, about what b28d206d reached. They were 3,300 ns and 30 MB. 1a36e543 misses both pairs.

## Not measured

One window does not show the memory of a full duplicate index. Searches, the fleet workload, small machines and the commits after 1a36e543 were not run.
