# Measuring the peer

The target is a multiple of what the tuned Collector does on the same workload and machine. Its earlier figure, 23,500 spans
per CPU-second, came from another generator, so we measured it again on ours (09d762b).

`go run ./bench peer --rate 100000 --windows 1`, on a shared 32-vCPU AMD EPYC VM:

| Seed | Keeps | Load average | Spans per CPU-second | Spans exported | MB a window | Its count |
|---|---|---|---|---|---|---|
| 101 | 1% and errors | 6 at the start | 20,624 | 36.6% | 237 | exact |
| 102 | 1% (`--sample-only`) | 9 to 23 | 20,576 | 1.0% | 49 | exact |
| 103 | 1% and errors | up to 125 | 3,431; does not count | 22.2% | 48 | 6,647 too many |

**A wrong guess.** In our workload 2% of spans fail, but callers absorb many failures, so they are spread over many
traces, and large traces are the likeliest to hold one. Keeping every trace with an error therefore keeps over a third of
all spans: 32 Mbit/s at a fifth of the reference rate. We suspected that exporting so much made the peer look slow, and added
`--sample-only` (124bd03). It made no difference to CPU.

**The run that does not count** shared the machine with far too much else. The Collector fell 77 s behind, requests timed
out and were sent again, and it counted more spans than it had acknowledged. The benchmark refused the run on both grounds.
