# Measuring fidelity

## The problem

The model had to be tuned against a dozen gates, on 30 million spans a minute, before a cluster
could carry that. A measure that shared code with the model would share its mistakes, and one
that could not fail would be worse than none.

## Decisions

**Raw numbers, not sketches.** Each side keeps every duration (4 bytes) and every tree's critical
path. A full region-minute, with three tallies and the fit in one process, peaks under 5 GB. A
histogram would have been smaller, but its own error is the size of the 1.1% gate. The slowest 1%
cannot be kept in a running heap either: regenerated traces need not come in random order, so an
early threshold is no guide to the final one.

**Generate twice, hold nothing.** The workload is a pure function of time. It is generated once to
be fitted and once to be counted. The second pass knows which services were flagged, so it can count
with and without them, and "the flags tell the truth" becomes a number.

**The trial cuts traces as the edges do**, by the rule of seals and grace, with every sender taking
its full 5 s. Fitting whole traces would have passed the stitching gates without stitching anything.
Shapes are then matched by count: regenerated trees first cover the real ones that were never cut,
which must be exact, and what is left covers the cut ones, which need 99%.

**A cause's rivals come from the real traces.** By any honest score, `http.status_code=500` outranks
the canary that causes it. A list of such symptoms would fit only our own workload. So a value counts
as a rival only if it beats the cause in the regenerated traces and was clearly behind in the real ones.

**Every measure has a damaged copy** that must fail it, and measures that the same damage must leave
alone (`TestEachMeasureCatchesItsDamage`): one span dropped, one error hidden, one wrong parent, a
twentieth of the joins missed, durations 1.5% long, and so on. The classifier has one that passes every
gate: only children moved to their parent's start.

## What the first runs showed

The first regenerator was exact on counts, edges and shapes, and within 1.1% on every key. It still
blamed the wrong operations: critical-path TV was 0.45 on astronomy-shop, 0.13 on hotel-reservation and
0.49 on trainticket, against a gate of 0.10. Uniform sampling at the same bytes was better on all three
(0.26, 0.02, 0.14). Percentiles alone would have called that model perfect.

## The gates that 2a0b32d fails

Its `fit` and `regenerate`, judged with today's `fidelity FILE --regenerated`, in windows of 60 s. Each cell is that release, then the model with rows, values and waits.
The programs are those of `test/apps`. A placeholder where a dimension belongs makes a row that never was, which is why hotel-reservation fails.

| | astronomy-shop | hotel-reservation | Express and Flask |
|---|---|---|---|
| Keys with a wrong count within a round bound | 51.9% / 0 | 90.9% / 0 | 90% / 0 |
| Spans in the wrong row | 25.3% / 0 | 18.2% / 0 | 5.0% / 0 |
| p50 and p99, worst row | 100% / 1.06% | 1.07% / 0.96% | 100% / 1.01% |
| Spans with a value that their row never had | 17.2% / 0 | 9.1% / 0 | 7.8% / 0 |
| Calls that their row never made | 25.2% / 0 | 27.3% / 0 | 19.2% / 0 |
| Values that never came together | 4.6% / 0 | 0 / 0 | 10.5% / 0 |
| Wait for a consumer | | | 94% / 3.1% |
| Slow spans that end after the root, points | 0.6 / 0.0 | 0.7 / 1.0 | 6.7 / 3.3 |

On the programs it also misses two older gates, which no capture or workload had shown: children outside their parent by 3.1 points, and overlapping siblings by 9.7.

## Mistakes

- Critical-path shares were first taken per region and operation. The gate says per operation, and
  three regions have three times the cells to be noisy in.
- The classifier scored 0.88 on the Zipkin capture by learning its three traces by heart. It now
  needs 100 trees.
- At first any missed join failed the gate on edges across a cut, even in a service that was flagged
  for giving up its joins.

## The figures of the first release

These were measured on models of version 2, before rows. The tables on offenders, ten times the rate and slower links have not been measured again.

### Results

Measured on a shared 32-vCPU AMD EPYC VM, with seeds that no tuning used. Every gate in this table holds, and no service is flagged.
A full-rate minute takes about 10 CPU-minutes. Each cell is the model, then sampling.

```sh
tracefold fidelity --workload reference --seed 8201 --windows 2
tracefold fidelity --workload incident --seed 8207 --rate 250000 --no-profiles
tracefold fidelity --workload incident --seed 8203 --rate 100000 --regions 3 --windows 2 --no-profiles
tracefold fidelity --workload messy    --seed 8202 --rate 250000 --no-profiles
tracefold fidelity --workload messy    --seed 8206 --rate 100000 --regions 3 --windows 2 --no-profiles
tracefold fidelity --seed 8201 ../shared/data/traces/astronomy-shop.otlp.jsonl.gz   # and the others
```

| Model / sampling | Reference | Incident | Incident, 3 regions | Messy | Messy, 3 regions | astronomy-shop | hotel-reservation | trainticket | zipkin |
|---|---|---|---|---|---|---|---|---|---|
| Span counts misplaced | 0 / 35.5% | 0 / 38.8% | 0 / 51.9% | 0 / 34.5% | 0 / 51.2% | 0 / 28.8% | 0 / 30.1% | 0 / 112% | 0 / 208% |
| Error counts misplaced | 0 / 88.7% | 0 / 89.5% | 0 / 116% | 0 / 78.4% | 0 / 115% | 0 / 31.1% | 0 / 0 | 0 / 0 | 0 / 209% |
| Edges misplaced | 0 / 37.6% | 0 / 39.8% | 0 / 53.9% | 0 / 34.7% | 0 / 52.8% | 0 / 35% | 0 / 30.1% | 0 / 119% | 0 / 208% |
| Shapes missing | 0 / 28.9% | 0 / 41.7% | 0 / 39.4% | 0 / 34.1% | 0 / 36.3% | 0 / 15.3% | 0 / 12.4% | 0 / 11.8% | 0 / 33.3% |
| Cut trees joined | 100% / 0 |  | 100% / 30% | 100% / 34% | 100% / 33% |  |  |  |  |
| Edges across a cut misplaced | 0 / 100% |  | 0 / 100% | 0 / 100% | 0 / 100% |  |  |  |  |
| p50 and p99, worst key | 1.09% / 100% | 1.09% / 100% | 1.09% / 100% | 1.09% / 100% | 1.09% / 100% | 1.06% / 100% | 0.947% / 100% | 1.09% / 100% | 1.06% / 100% |
| Outside the parent, points | 0.65 / 0.07 | 0.47 / 0.24 | 0.70 / 0.06 | 0.17 / 0.19 | 0.16 / 0.16 | 0.06 / 0.18 | 0.11 / 0.05 | 0.04 / 0.14 | 0.00 / 0.13 |
| Overlapping siblings, points | 0.07 / 0.46 | 0.10 / 0.22 | 0.04 / 0.14 | 0.02 / 0.26 | 0.03 / 0.16 | 0.54 / 2.17 | 0.00 / 0.00 | 0.01 / 0.16 | 2.73 / 0.14 |
| Critical path, TV | 0.014 / 0.180 | 0.010 / 0.261 | 0.010 / 0.183 | 0.020 / 0.299 | 0.017 / 0.249 | 0.006 / 0.261 | 0.002 / 0.020 | 0.006 / 0.128 | 0.009 / 0.776 |
| In the slowest 1% | 0.022 / 0.257 | 0.013 / 0.569 | 0.012 / 0.305 | 0.027 / 0.536 | 0.019 / 0.572 | 0.006 / 0.390 | 0.003 / 0.055 | 0.020 / 0.516 | 0.010 / 1.000 |
| Attribute values, worst TV | 0.000 / 1.000 | 0.000 / 1.000 | 0.000 / 1.000 | 0.000 / 1.000 | 0.000 / 1.000 | 0.000 / 1.000 | 0.000 / 0.000 | 0.000 / 0.000 | 0.000 / 1.000 |
| Cause's error rate, points |  | 0.00 / 9.41 | 0.00 / 3.71 |  |  |  |  |  |  |
| Cause's p99 |  | 3.46% / 100% | 1.6% / 70% |  |  |  |  |  |  |
| Cause's rank |  | 1 / 12 | 1 / 4 |  |  |  |  |  |  |
| Profile totals misplaced | 0 / 177% |  |  |  |  |  |  |  |  |
| Function shares, points | 0.00 / 100.00 |  |  |  |  |  |  |  |  |
| Overlap of stacks | 1.000 / 0.000 |  |  |  |  |  |  |  |  |
| Classifier AUC | 0.66 / 0.50 | 0.66 / 0.48 | 0.66 / 0.51 | 0.71 / 0.50 | 0.67 / 0.50 | 0.89 / 0.51 | 0.81 / 0.49 | 0.80 / 0.50 |  |
| Share that the sample keeps | 0.5% | 0.6% | 0.9% | 1.1% | 1.6% | 2.4% | 1.9% | 3.8% | 32.3% |

The profile gates also hold on the twelve public profiles, with an overlap of 1.00.

If every host's clock counts whole milliseconds, every gate holds too. With the workload changed to give all hosts such clocks, overlapping siblings are at most 0.13 points off, children outside
their parent 0.85, and the critical path 0.025 (reference and messy, 100,000 to 250,000 spans/s). On the captures with their times cut to milliseconds, overlap is at most 0.51 off.
Regenerated times are not whole milliseconds.

The timing gates are distances between samples, so they have less margin with less traffic: messy traffic at 20,000 spans/s has a
critical-path TV of up to 0.030. At 10,000 spans/s with millisecond clocks on every host, one seed **misses that gate narrowly, with no flag**.
The zipkin capture has only 733 siblings, and its overlap is 0 to 2.73 points off over 30 seeds. See [timing](timing.md).

The classifier can tell regenerated spans from real ones, mostly by which attribute values a span
shares with its parent, and by where it lies in its parent. Regenerated traces are faithful on
the gates, not indistinguishable.

### Size

One minute with 12,600 profiles, at a link of 20 Mbit/s, in MB. The aim is at most 37.5 at the reference rate, and services are
flagged past 75. From its second window on, a region does not send the names that the center has.

```sh
tracefold fidelity --workload reference --seed 7101 --rate 50000 --windows 2 --size-only
tracefold fidelity --workload reference --seed 7101 --rate 5000000 --shards 18 --size-only
```

| `--rate` | Spans | First window | Second window | As a file | Trees | Attributes | Profiles in the file | Flagged services |
|---|---|---|---|---|---|---|---|---|
| 50,000 | 3 million | 11.6 | 8.4 | 25.3 | 1.7 | 2.3 | 19.7 | 0 |
| 500,000 | 30 million | 21.2 | 17.9 | 35.0 | 9.5 | 3.3 | 19.7 | 0 |
| 5,000,000 | 300 million | 68 | not measured | 82 | 49 | 4.6 | 19 | 0 |

### Offenders

Each run takes at most 6.5 MB on the link, has exact totals for all services, and passes every gate on the unflagged ones. One shard takes a fifth of a
reference region, the offender's share included, and merges it too. The heap is the most that was live in the fitter, the mergers and the generator.

```sh
tracefold fidelity --workload names --seed 8204 --rate 100000 --shards 1 --no-profiles   # and the others
```

| Workload | What one service sends | Flagged | Live heap |
|---|---|---|---|
| `names` | a new name in each span | that service | 0.57 GB |
| `values` | unique values in all attributes | none | 0.50 GB |
| `keys` | 5,000 attribute keys | none | 0.50 GB |
| `shapes` | a new shape in each trace | none | 0.51 GB |
| `giant` | a trace of 500,001 spans | none | 1.1 GB |

The trial fits the giant trace whole. An edge splits a trace that passes its byte cap, and flags the service with most of its spans.

### Slower links

![Fidelity against the link's rate](fidelity.svg)

```sh
for rate in 20 10 5 2 1; do tracefold fidelity --workload reference --seed 7101 --windows 2 --link ${rate}mbit --json; done |
  go run ./bench/curve > journal/fidelity.svg
```

| Link, Mbit/s | Half of it, MB | First and second window, MB | What is given up |
|---|---|---|---|
| 10 | 37.5 | 21.2, 17.9 | nothing |
| 5 | 18.75 | 20.2, 16.9 | tails of attributes and stacks, unflagged; every gate holds |
| 2 | 7.5 | 9.1, 7.3 | stacks in 1,315 services; attribute values in 1,246; dependencies in 652; bucket precision in 572; rare shapes in 432; all attributes in 77 |
| 1 | 3.75 | 4.3, 3.7 | stacks in all 2,100; bucket precision in 1,510; attribute values in 1,464; rare shapes in 501; all attributes in 712 |

At each rate, counts, errors and edges are exact for every operation, the unflagged services pass every gate, and the flagged keys are
within their stated error, which is at most 4.4%. A first window also carries every name, so it may take more than half of the link.
Once most shapes are given up, at 2 Mbit/s, the critical path is no better than a sample's.
