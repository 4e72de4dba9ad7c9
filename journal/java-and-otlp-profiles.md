# Reading JFR and OTLP profiles

## The problem

Pyroscope's Java agent sends JFR by default, and the Collector sends OTLP. A trial as a new user got 415 and 404 for them, so no Java service had a profile.

## One reader or three

Both formats are converted to a pprof, which the existing reader takes. Feeding the call tree directly would save that reader's time, a tenth of the total for JFR and
under half for OTLP. But units, namesakes, generated names, limits and fingerprints would then each exist three times.

## Grafana's parser, or our own

The plan was to link `github.com/grafana/jfr-parser` 0.18.0. Reading it changed that:

- It allocates by counts in the file, unchecked: `make([]string, n)` for an `n` of up to 2^32, which is 64 GiB. Running out of memory is fatal in Go, and `recover` does not catch it.
- It follows the chain of constant pools without looking for a cycle.
- It counts a wall-clock sampler's running threads as CPU. Its own `async-profiler.jfr` has 110 CPU samples of 10 ms and 199,551 wall samples of 200 ms, by the JDK's `jfr print`. It gives 112 of CPU and no wall time.
- It takes the period from the caller. The JDK samples every 20 ms by default, and `sampleRate` defaults to 100, so totals would be half.

The first two were read, not run. One damaged upload must not stop an edge, and a pass that checked a file for them would be most of a parser. So `topprof` has its own, driven by the
recording's metadata, with a budget of 32 steps for each byte. Grafana's parser is the tests' reference: the two agree on every stack and count of 25 of its 27 real recordings.
One of the others has no samples of time, and the other is the one above.

OTLP in protobuf is read in place for the same reason: generated code builds an object for each message of two bytes. JSON goes through the Collector's decoder, after a bound on its objects.

## Cost

Milliseconds from uncompressed bytes to the record, best of three, on one core of a busy machine (`BenchmarkJFR`, `BenchmarkOTLPProfile`):

| Input | Ours | The same samples as a pprof | Grafana's parser, without the record |
|---|---|---|---|
| Kafka, 149 kB of JFR | 3.6 | 0.36 | 2.4 |
| CPU and wall, 276 kB | 5.4 | 0.60 | 5.2 |
| 199,661 events, 3.3 MB | 33 | 0.08 | 8.5, skipping all but 112 |
| OTLP, 1,000 stacks of 30 frames | 4.4 | 2.0 | |

So a region with 210 such JFR uploads a second would spend about one core on them. The guess was that looking members up by name costs most. A profile of the first row says 10%. No part stands out: naming methods is 24%, indexing the pools 18%, and the pprof reader 20%.

## The endpoint label

| Option | For | Against |
|---|---|---|
| The operation in a series' key, as the version is | Each operation is pruned by its own total | Size grows with the number of operations at every rung but the last, so it needs a cap and an "other". Four formats change |
| **One more frame at the root** | No format changes. Pruning, the ladder and the link's budget apply as they are. A profile without the label gives the same bytes | A small operation of a light service keeps only its thick branches |

Only the second was built. Bytes of one block, for 2,000 samples over 60 functions, which is a hard case as all operations share every stack:

| Operations | Whole | Rung 0, light service | Rung 1 |
|---|---|---|---|
| No label | 368 | 311 | 245 |
| 20 | 1,135 | 723 | 403 |
| 182 | 2,598 | 1,289 | 569 |
| 1,774, nearly one a sample | 10,214 | 358 | 329 |

The fingerprint passes over the frame. Otherwise a resend after an upgrade, or to an edge that drops the label, would count twice.
