# The center's CPU for one model

**The problem.** A model of 500,000 spans/s took about 30 CPU-seconds to apply, and 45 on the slower machines of a cluster. Blocks of history then add work for each model.

The model here is one region's minute of the reference workload, with 29.9 million spans, 220,000 rows and 2,100 services. Builds ran side by side on a machine with a load of 20 to 90, so differences under a second are within the noise.

## Where the time went, and the limit

| Part of 26.3 CPU-s, in one profile | CPU-s |
|---|---|
| Decoding trees and their shared values | 4.5 |
| Decoding rows | 0.7 |
| Noting and adding up sums and calls | 3.8 |
| The query index's groups: writing them again, zstd, and each span's place among its service's values | 5.5 |
| Deriving the counts of values from the trees | 4.9 |
| Arranging values and aims for regeneration | 3.5 |
| The collector, and the rest | 3.4 |

The center must decode every symbol once. With today's coder that is about 8 s: trees, rows, and the 3.3 s that decoding the values alone takes. So applying is at three times its limit, and not within twice.
No function has more than 7% of the time. What is left is mostly cache misses on 30 million spans, each visited by three passes.

## What each change gained

Each row has the changes above it. The query index has the same bytes after all of them.

| Applying | CPU-s, three runs | Allocated, GB |
|---|---|---|
| b28d206d's design, with a structure | 29.3; 29.7; 27.5 | 6.2 |
| No structure | 30.7; 28.5; 27.3 | 5.9 |
| Reuse the decoders of rows; look for a credential once in each dimension | 30.1; 28.5; 27.3 | 5.5 |
| Read tables of values into pages: 11 million allocations for 21 | 27.3; 28.1; 25.7 | 5.2 |
| Prefetch the sets of shared values | 27.5; 26.4; 25.5 | 5.2 |
| Give long lists their room at once | 26.9; 26.9; 24.8 | 4.6 |

That is 9% in all. A whole delivery to a ledger of one node, with its files in memory, then took 32 and 30 CPU-s, in 10 s on four cores.
The pages make a decoded table 11% larger; see [W401](bugs/W401-values-undercounted.md). The second change matters more elsewhere, since every answer and cold query decodes rows: finding the callers of 30 anchors fell from 0.43 to 0.32 s, and from 401 MB to 129.
Finding a cell's bands by a search among its bins gained nothing, as most cells have few bins, and was taken out.

| Two minutes, one run each, CPU-s | Details from the models | Their block | Block by window | The next level's |
|---|---|---|---|---|
| b28d206d's compaction | 12.1 | 5.8 | 5.4 | 5.5 |
| One reused table for all sections, in place of a map for each key; no table of values is kept | 9.6 | 3.2 | 4.1 | 4.3 |
| Write bits a word at a time; add up no histogram that is alone | 9.5 | 3.3 | 3.4 | 3.6 |

The blocks have the same bytes in all three.

## A model's structure lost

b28d206d stores each model's shapes again without durations, to find the spans that an answer names, and an excerpt of the model in case that is lost. We ported both, and took them out again.

| Anchors, at random | From the query index, CPU-s | From the structure |
|---|---|---|
| 30 | 0.42 | 0.35 |
| 3,000 | 0.74 | 0.45 |
| 300,000 | 1.88 | 0.79 |

A model gets one or two large answers and about sixteen small ones, so by estimate the structure saves 4 s. It costs 49 MB, of which the excerpt is 29, and one more file and format. The code is in b28d206d, as `internal/model/structure.go` and `excerpt.go`.

## Not built: counts first, and traces later

Without the query index, the arrangements and the suspects, applying took 10.9 and 11.3 s beside 23.8 and 25.1. So counts could show about 4 s sooner on an idle node with four cores, and more where models arrive together.
But the index would then need a second decoding and a second write of the model, suspects would need a file of their own, and queries for the newest traces would have to wait.
In a run of twelve regions, models left their edges 124 s after their windows began, so most of the data's age is there. This is the next step once that has fallen.

Taking the details in the same pass would save the 3.3 s of decoding the values again, for about 15 MB more to store until the block is made.
