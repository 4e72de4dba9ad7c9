# The whole edge against release 732badbd

The target is 1.7 times the spans for a CPU-second. The builds took turns on an idle 32-vCPU VM, at 500,000 spans/s, and all twelve runs passed `check`.

| | Reference, 732badbd | eb4db195 | Fleet, 732badbd | 2e91657c |
|---|---|---|---|---|
| ns a span, by run | 10,793; 7,512; 6,809 | 6,904; 6,205; 6,176 | 9,217; 7,351; 7,455 | 6,641; 7,879; 6,887 |
| Ratio of the medians; of the best runs | | **1.21; 1.10** | | **1.08; 1.11** |
| Inflating | 607 | 554 | 578 | 570 |
| The walk | 1,147 | **1,447** | 1,177 | **1,667** |
| Gathering and merging | 2,923 | 2,250 | 3,043 | 2,567 |
| Profiles | 924 | 566 | 923 | 626 |
| Sockets and disks | 1,378 | 1,066 | 1,226 | 1,103 |
| etcd and the collector | 326 | 114 | 412 | 169 |
| Model, MB | 54.8 | 38.8 | 59 to 60 | 43.3 to 43.6 |
| Data age, s | 112 | 99 | 115 to 121 | 102 to 104 |
| Peak memory, MiB | 5,454 | 6,314 | 5,619 to 5,700 | 6,061 to 6,653 |

The run of 10,793 ns waited 651 s for its host's CPUs, and that of 7,879 waited 39 s.

**We tuned the walk on the wrong processor.** Where it was written it took 1,000 ns, with AVX-512, and we took that for the result. Its plain Go path had gained nothing.
[Its kernels now use AVX2](one-reading.md), which came after these runs, so the whole edge has not been timed with them.

By the table, the next steps are the walk, the merge, and the bytes that each seal copies between nodes. [On small machines](small-region.md) those bytes also cost the kernel much more than they do here.

## With the walk in AVX2

The builds took turns as before, and all twelve runs passed `check`.

| By run | Reference, 732badbd | c9bb743e | Fleet, 732badbd | a5426b15 |
|---|---|---|---|---|
| ns a span | 7,702; 7,479; 7,367 | 5,900; 5,857; 6,178 | 8,287; 7,518; 7,697 | 6,703; 6,843; 7,217 |
| Ratio of the medians | | **1.27** | | **1.12** |
| The walk | 1,156; 1,222; 1,197 | 1,091; 1,053; 1,142 | 1,223; 1,156; 1,188 | 1,232; 1,250; 1,323 |
| Model, MB | 53 | 37.8 to 38.5 | 58 | 42.5 to 43.2 |
| Data age, s | 116; 123; 112 | 99 | 120; 115; 115 | 102 |
| Acknowledgement p99, ms | 39; 886; 33 | 36 | 60; 32; 32 | 36; 36; 70 |
| Peak memory, MiB | 5,565 to 5,747 | 5,700 to 6,195 | 5,508 to 5,936 | 6,446 to 6,722 |

The runs with 886 and 70 ms waited 298 and 175 s for their host's CPUs. Against the table above, which had other seeds, the walk fell by about 350 ns on reference and 420 on fleet.

On another machine of that kind, the baseline f517b740 did 92,645, 101,622 and 102,374 spans a CPU-second, with models of 18 to 19 MB. In turn with it, the tuned Collector did 21,675, 21,102 and 19,854, at 100,000 spans/s without profiles. Our median on reference is 169,493.
