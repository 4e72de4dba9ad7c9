# Who costs what

**Problem.** When a window was coarsened, an operator saw which service had lost detail, but not who filled the link before that, or with which key. Nothing told who sent the most bytes either.

## Where the figures come from

| Option | Cost for each span | Formats | Verdict |
|---|---|---|---|
| Count bytes by service and key at intake, and ship them in the model | A hash look-up for each attribute. Walking and tallying a span takes 3.3 µs in the benchmark, about half of an edge's whole cost | A new frame and a new model | Not built |
| Count by service only, in the live reports | Almost none | A new report | Not built: it names no key, and the center keeps those only in memory |
| Estimate intake from the model's counts | None | None | Not built: the model lacks the lengths of opaque values, which are the large ones |
| Read a sample of the recall rings when asked | None | One task and one call between edges | Chosen |

The model's side needs no new bytes at all. A service's names, counts and profiles are blobs of their own, and the query index already has each group's size and entry.
Dividing a model of 18 MB (20 s of the reference workload with runaway keys) took 0.63 and 0.97 CPU-s in two runs on a loaded machine.

The price of the rings is history. Intake can be asked about only as far back as they reach.

## Wrong guesses

- **The service with runaway keys would be the largest in the model.** It is with 200 services and 8,000 spans/s: 88 KB against 34 for the next. With 25 services, one that starts many trees was larger, 53.1 KB against 52.5.
  At 500,000 spans/s it was not among the first three even by attributes, of which no service had over 25 KB, because the model had already cut it back. So services that gave something up now come first, and `sort` ranks by one part. At that rate it is then first, with 58 KB and no attributes, so only intake names its key.
- **Folding ids would name its key.** The workload's keys are `kestrelway.custom.NOUN_NUMBER`, so that gave dozens of names with 1 KB each. Keys with one prefix are now listed as one.
- **Removing a key would measure its true cost.** `model.Without` also drops the shared values, which adds about 15.5 KB of counts to a model of 185 KB. If that is taken off, the three largest keys cost about 7.9, 3.4 and 1.3 KB, and were estimated at 12.6, 3.6 and 2.6.
  The order is right, and the figures are within a factor of two. Nothing better was measured.
