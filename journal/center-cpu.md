# The center's CPU for each model, again

**The problem.** With twelve regions of 500,000 spans/s, the center's nodes fell behind, and joined calls were the oldest data. We aimed to cut the CPU and the allocations for a model to a third, with the same bytes in every file.
**That was reached for small answers, nearly for joins, and not at all for applying,** which fell by only an eighth.

## What a model costs

A profile of a real center showed that applying is only half of it. Each model is later decoded again for its block of details, and it is joined once and answered many times.
`BenchmarkOneModel` in `internal/center/sums` now times all steps but the joins, and logs a hash of what each makes. Its answers are of anchors drawn at random.

The builds ran side by side on four cores of a machine with a load of 100 to 300, two threads each. Each cell has three pairs, on two models of each workload. All hashes were equal.

| CPU-s | Reference, 8d773cc6 | Now | Fleet, 8d773cc6 | Now |
|---|---|---|---|---|
| Applying | 35.2; 30.2; 33.6 | 29.5; 25.9; 29.4 | 42.2; 42.1; 33.8 | 38.7; 35.3; 31.4 |
| An answer of 30 anchors | 0.38; 0.38; 0.25 | 0.08; 0.06; 0.04 | 0.49; 0.66; 0.52 | 0.07; 0.05; 0.06 |
| An answer of 200,000 | 2.6; 2.6; 2.0 | 1.8; 1.4; 1.5 | 3.4; 3.3; 2.7 | 2.4; 2.3; 1.6 |
| Its details | 6.6; 5.6; 4.9 | 4.5; 4.2; 3.9 | 8.2; 7.0; 5.4 | 6.3; 5.1; 4.4 |
| Their block | 2.2; 2.0; 1.9 | 2.2; 1.6; 1.8 | 3.5; 3.1; 2.5 | 3.0; 2.7; 2.1 |
| Its block of sums | 2.1; 2.2; 1.9 | 2.4; 1.6; 2.0 | 3.0; 3.3; 2.9 | 3.1; 2.9; 2.8 |

| Allocated, GB | Reference, 8d773cc6 | Now | Fleet, 8d773cc6 | Now |
|---|---|---|---|---|
| Applying | 5.8 | 4.3 | 7.9 | 5.2 |
| A small answer, and a large one | 0.17; 1.5 | 0.08; 0.4 | 0.23; 2.0 | 0.08; 0.5 |
| Details, and the two blocks | 2.1; 1.2; 0.5 | 0.8; 0.8; 0.3 | 2.8; 1.5; 1.0 | 0.9; 0.9; 0.6 |

## Joins

A step of two reference regions settles about a million ends. It looked each up in several maps of all of them, and a quarter of its time was the first probe of a map, which is a cache miss.
But ends bear on each other only through a shared key or group. So a union-find now sorts them into families, and a step settles 256 ends at a time, with the same code and in maps that stay in the cache (`related.go`).
Families are independent, so they are also settled and filed on all cores, and up to four other regions are searched at once.

| `BenchmarkJoins`, two regions and two minutes, from one profile each | `sums.Join`, CPU-s in all |
|---|---|
| Before | 22.1 |
| With families, and changes in a list without pointers in place of a map | 8.4 |

Side by side, taking the answers with the steps that follow them took 10.7 CPU-s a region before, and 5.9 with families and cheaper answers. A later run by itself, on all cores and with sides no longer compared by value, took 5.0.
We did not measure the wall time of a step on several cores, as the machine had none to spare.

At full size, each of 17 steps gave the same bytes as when all its ends were settled at once on one core. The center's tests of calls also passed with each family settled alone.
Comparing the files of two runs does not work as well: their steps divide the late calls differently.

The same loops were quadratic for a key with many callers; see [Y1096](bugs/Y1096-equal-ids-stop-all-joins.md).

## Applying

These are the shares of one profile of a fleet model before, and one after. The machine's speed differed by more than most of these gains, so they only show where the eighth came from.

| Change | Part | CPU-s before | After |
|---|---|---|---|
| Tables of values use one piece of memory in turn, and lack what only assigning needs. Shared values are kept by column | Deriving counts | 5.3 | 4.6 |
| Aims skip a pass over the waiting spans if no cell can give one a level | Meeting quotas | 1.4 | 0.6 |
| Calls are keyed by one hash, dimensions are read without copies, and histograms are added up under a bitmap | Adding up services | 6.7 | 5.3 |
| A cell's bands are counted once, not twice | Places and occupants | 2.8 | 2.7 |
| One flag for a reader's rare states, and one call less for each number | `Reader.Below` | 2.8 | 2.0 |

Less is also left for after the last byte. The counts of calls are made while the values cross, and a model that needs over half of the memory no longer waits for its end ([D1530](bugs/D1530-a-large-model-waited-for-its-last-byte.md)).

## What failed, and wrong guesses

- We expected a few large items. The largest function is zstd's matcher at 5%, and twenty changes together gave an eighth.
- Keeping shared values by column was meant to end the cache misses of `turnTo`. Reading a column got quicker, but that function stayed at 1.3 s: its misses are on the model's 1.3 million sets.
- Counting bands once moved their time, and saved almost none. It is mostly the miss on each class.
- A varint writer of its own for the query index saved about 0.3 s, but hid that format from `test/formats`, which finds writers by their calls. We took it out.
- Giving an answer's rows new numbers spared it a table of all rows, but took 0.65 s of a large answer. A graph that decodes each service on first use replaced it.
- The blocks allocate 40% less and take about as long. Their time is in sorting keys, Rice codes and zstd.
- Building with a profile (`-pgo`) took 5% and 3% off applying in two pairs. That is too little for a profile that would have to be kept up to date.

## What stands in the way

| Of a fleet model's 33 CPU-s | CPU-s | Why it stays |
|---|---|---|
| Decoding trees, shared values, outlines, rows and profiles | 7 | Each symbol waits for two divisions and for the one before it |
| Arranging values | 8.6 | The model leaves out counts that follow from the trees, so the center counts 20 million spans and codes the counts again to check them. Aims must be the same on every node |
| The query index's groups and places | 6.7 | 164 MB are written and compressed. Without zstd they would take nearly twice the disk |
| Sums, calls and their compression | 8.5 | Flat: no function has 5% of it |
| The collector and new memory | 2 to 3 | |

A third of the old cost is 13 s, and decoding alone is over half of that. It takes other bytes: a model that ships its derived counts, which is larger, or arrangements that are made on first use, which slows the first query of each service.
Taking the details while applying would save their 2 s of decoding, but would put their other 2 s before the data shows.

After the last byte, twelve regions took 3 to 5 s, in which 250 MB are stored on three nodes. The groups are ready long before that, but storing them early needs a file of their own.

[Y1091](bugs/Y1091-leaked-parent-kills-center.md) is one family with millions of ends, so families do not help it. A step would have to gather such a key's fragments in batches, each with the key's callers, and count the callers' changes only once.
