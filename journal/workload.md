# The workload

## The problem

The models are tuned on it, the benchmark runs on it, and a large run needs it from many machines at once. If it were easy,
every figure would be worthless. If it were slow, it would take more cores than the system under test.

## Decisions

- **Simulate, do not draw.** Each endpoint has a program, and a span's duration is what running it took. Drawing
  durations for each operation would give parents that have nothing to do with their children, and the timing model
  would then pass or fail for the wrong reasons.
- **A pure function of the seed and of absolute time.** A trace's seed comes from its region, its 10 ms tick and its number
  in the tick. Whether it crosses a border, and to where, is decided before it is simulated. So the process for one region
  also simulates the few foreign traces that reach it, and keeps its own spans. The other way, in which a trace's home
  sends all of its spans, was not built: with 12 regions each process would flush 25,000 queues every 5 s, most of
  them nearly empty, and the batches would be nothing like a real region's.
- **Calibrate each seed.** A few entry points carry most traces, so their programs would set the mean trace size by
  luck. The Zipf weights are tilted by trace size until the mean is 20, and failure rates are scaled until 2% of spans
  fail, both from trial runs. With 30,000 trial traces, four seeds came out from 2.3% under the rate to 0.7% over.
  With 62,000, four runs were within 0.3%. Building a topology takes 0.6 s.
- **Attributes are a function of the span**, computed when it is encoded. A waiting span then holds no pointers.

## What the first version got wrong

It matched the description in everything but compressibility: 717 bytes a span, and 75 gzipped where 96 was wanted. That
would have flattered every cost that follows entropy. Making the user id and the unique id 128 bits, as real ones are,
gave 707 and 96.0 (91b45c3).

The design asks for at least 60,000 active pairs and 100,000 shapes a minute. Six runs gave 99,000 to 103,000 pairs and
129,000 to 149,000 shapes. We left it that much harder.

## The cost of sending

The first run took 5.9 cores for 500,000 spans/s, 44% of it in gzip. On the workload's own batches:

| gzip | Bytes a span | µs a span |
|---|---|---|
| standard library, default (what real senders use) | 93.3 | 4.7 |
| klauspost, level 5 (our first choice) | 97.4 | 3.4 |
| level 3 | 100.3 | 1.4 |
| level 2 | 102.8 | 1.2 |
| level 1 | 109.3 | 1.6 |

Level 3 won. The edge gets 7% more bytes than from real senders, which errs against us. Sending now takes 4.4 to 4.9 cores
on a busy machine. Simulating is a tenth of that, and building and compressing profiles a quarter.

A request is compressed before its clock starts, so that the generator's own queueing is reported as "behind" and not as
the edge's acknowledgement time.
