# Where an edge still costs more than b28d206d's

## The problem

[The port](porting-in-slices.md) was to give 1.35 times 1672ed94's spans per edge CPU-second. At 8a1e5dbd it gave 1.22. By stage, in ns a span,
it took 1,075 against b28d206d's 570 for profiles, 2,950 against 2,250 for gathering and merging, and 1,310 against 1,090 for the walk.

Two changes have closed about two thirds of the gap in profiles. **The full benchmark has not been run with them.** At 500,000 spans/s they should save
210 to 290 ns a span, or 3 to 4% of an edge's time, which would still miss the target.

## Method

Each figure is from one run on a busy machine, so differences of a tenth mean little.

- **Clusters:** `go run ./bench --rate 50000 --windows 1 --seed 7 --profile FILE`, with the same load for each build. The profiles sent do not depend on the rate.
  446a8692 and b28d206d ran side by side, and c48b7c2d, which has the two changes, three minutes later. b28d206d's run has a CPU profile but no verdict,
  since today's `check` cannot export from its center.
- **A shard:** `BenchmarkWindow` with `-window-profile`, each build's own.

## Profiles

CPU-seconds of three edges in a minute:

| | b28d206d | 446a8692 | c48b7c2d |
|---|---|---|---|
| The fingerprint: `assembler.judge` at the shard, or `builder.sum` at intake in b28d206d | 0.4 | 7.7 | 1.6 |
| `parser.readFunctions` | 1.1 | 3.1 | 2.0 |
| of which `source.needsFile` | 0.1 | 1.8 | 0.5 |
| `Table.Prepare`, at the seal | 3.7 | 3.9 | 4.7 |
| The whole stage | 14.6 | 24.0 | 17.6 |

Neither change alters the work of `Table.Prepare`. Its rise may be noise, or cache misses that the fingerprint used to take first. We have not told those apart.

**The fingerprint was taken twice.** A profile from `/ingest` always has a former identity, since today's hash of its labels is a complement, and
the shard read the whole body for each identity. `stacks.ContentOf` now reads it once.

**It also merged what it only had to add up.** `sumOf` copied each name into a hash table, normalized its file too, and looked each node up.
The sum is linear in the nodes' times, so equal stacks need no merging. In `BenchmarkProfile` one fingerprint fell from 235 to 94 µs for the reference,
from 189 to 65 for Go, and from 233 to 121 for Java. That benchmark used to leave the fingerprint out, and so hid a third of the stage.

**`needsFile` searched each name for five suffixes.** Only one at the first or second dot can change its answer. Reading a profile fell from 375 to 318 µs
for the reference, from 502 to 452 for Go, and from 287 to 237 for Java.

No output changed. A hash over the records and fingerprints of 61 generated and public profiles, and over the sums of 6,100 damaged drafts, is the same before
and after. `needsFile` agrees with its former self on three million random names.

I had suspected W214's rules for generated names. They are cheap: `invariant` takes 0.1 s of the 24, and so do `isScript` and `addOverlaps`, about.

## Gathering and merging

The gap is in the shard's `Fitter.Add`. Merging is about equal (`slot.answer`: 7.8 s against 7.5 in the clusters), and so are gathering and unpacking.
`BenchmarkWindow` takes 1,233 ns a span against 1,017. Its CPU-seconds, for about ten million spans:

| | b28d206d | 446a8692 | Why |
|---|---|---|---|
| `layers.mark`, formerly `markLayers` | 0.37 | 1.53 | The rules for calls look at the row of every span, and at the ancestors of most clients and servers |
| `findKeys` | 0.19 | 0.68 | 0.43 is `Fitter.sign`, for the details in a stamp |
| `noteDirect` | | 0.35 | A map is written for each call that its server answers directly |
| `shared.Finder`'s `Find` and `Learn` | 0.50 | 0.83 | Not looked into |
| All of `Fitter.Add` | 4.94 | 7.49 | |

That is 220 to 250 ns a span, of a gap of 700. In the clusters the stage took 1.14 times b28d206d's, and not the full benchmarks' 1.31, and b28d206d's profiles took
0.61 of ours and not 0.53. The full benchmarks ran at different times, so part of their gap may be the machine's load. A gap that shows only at the full rate would also have escaped us.

**Tried, and not kept:** one copy of each service's name in `layers.rows`, so that `call.Crosses` compares pointers. `Crosses` fell from 0.57 s to 0.13,
but filling the map took 0.12, `noteDirect` rose by 0.19, and the whole went only from 1,233 to 1,215 ns. The cost seems to be the cache miss on each row, whoever takes it.

## The walk

In the clusters it took 5.7 s against 4.9. The search for credentials is most of the difference: `redact.List.Find` takes 0.72 s, where b28d206d's `redact.Text` took 0.09.
Three quarters of that is under `Encoder.holdsCredential`, and as much is in `mayHaveCredential`. `Batch.sample`, for resends, adds 0.14.
A low rate overstates whatever is paid once for each new text or request, so measure this at the full rate first.

## What to try next

The gains are upper bounds from the profiles above, in ns a span at 500,000 spans/s.

| Change | At most |
|---|---|
| Keep what `layers.judge`, `above` and `noteDirect` ask of a row in a flat array of a few bytes a row: its target, and numbers for its namespace and peer. Today each follows a pointer to a `call.Span`, and then to its strings | 120 |
| Remember which texts hold no credential, across requests | 200, and probably far less |
| Have intake put the fingerprint's sum into the record, as b28d206d does, but today's sum, so that stored fingerprints stay the same. It saves decoding the draft, and needs a new version of the record | 40 |
| Have `Fitter.sign` keep a request's sign, as it keeps a server's and a query's, and prefetch the resource that it reads | 40 |
| Decide `needsFile` from the file first, or once for each string of a profile | 15 |

## What was tried of that

Old and new builds ran side by side on a busy machine. The shard's figure is one pair of runs, and the encoder's two, so they are rough.

| Change | Benchmark | Before | After |
|---|---|---|---|
| Eight bytes for each row say its target and its namespace, and whether `noteDirect` has seen it in this window. What is known of rows outlasts the window | `BenchmarkWindow`, ns a span | 1,242 | 1,172 |
| `Redact` turns a plain text down before it sets the scanner up, and the table of three-letter endings has a bit for each, so it takes 4 kB and not 32 | `BenchmarkPath/reference`, encoding | 620; 592 | 446; 543 |

In the encoder's first pair the other stages also differed by a fifth, so take the second. Together that is about 120 ns, or under 2% of an edge.
