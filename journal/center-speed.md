# The other end: applying a model, export and fit

## The problem

[Rows](rows-in-sums.md) doubled the center's CPU for a model. Regeneration, `export` and `fit` had not been timed since. We timed each against `2a0b32d`, and aimed at twice its speed.
Times are from a busy machine, with the builds side by side or in turn.

## From the last byte to a query

The center was [meant to sum a model while it crosses the link](seal-to-center.md#from-the-commit-to-the-center). It did not, whenever the model had profiles: it judged those first, and they are at the file's end.
`2a0b32d` has that fault too, and no test held the order. Now summing, checking and judging run side by side, each in the file's order.

| `BenchmarkCommitToApplied`, 28.3 MB on the link, one run each | Before | After |
|---|---|---|
| From the commit to applied | 19.8 s | 13.8 s |
| Of which the link alone | 11.3 s | 11.3 s |

Both runs had the next section's changes. Of the 2.5 s that are left, 1.2 store the model, its guide and its sums on three nodes, here in memory.

## The CPU of a model

Each path looked up its sum and its edge in maps of the whole model, on one goroutine. Calls were then counted in more such maps. That was cache misses, and 3.8 GB of garbage.

Now a decoder only notes each path, with its bins. The notes are sorted by row, and each service is added up by itself, on any core. A call is counted with its caller's service,
since all that it takes to guess an open call's callee is there. The maps are the same, but hold one service. Every table has the same rows as before, by their hashes, but for the order in one.

| Sums and guide of a reference minute, 4 threads | CPU-seconds |
|---|---|
| `2a0b32d` | 11.9; 11.3; 12.7 |
| With rows | 23.7; 24.2; 23.0 |
| Now | 15.1; 14.9; 14.9 |

By itself, adding up by service took 22.5 to 16.8 CPU-seconds, and 9.0 to 5.5 s. Reusing the decoders' memory took 0.5 more, and a quicker coder of cells the rest.
**That is still 1.25 times the release's CPU**, and the profile is flat: decoding is a third, the guide a third, and the sums a fifth. The sums are 36 MB against 23, as before.

The guide's groups are 106 MB. zstd makes 53 MB of them in 0.8 s, Huffman alone 63 MB in 0.5 s, and S2 68 MB in 0.2 s. We kept zstd, since guides are most of the center's disk.

## Regeneration

On one core, a span of the reference minute took 6.3 µs, where the release took 2.0. Dealing values was the larger part, and repairing the timing takes 2.1 µs.

| Change | Gain |
|---|---|
| Write JSON directly, without building pdata's objects. A fuzz test holds the bytes to the library's | A third of `regenerate` on two captures |
| Deal values without garbage: a hand has seven seats on average, so setting it up cost more than its cards | 6.3 to 5.2 µs |
| Deal the next blocks on other cores. A block needs no other, so the traces and their order are the same | The one thread that must be in order takes about 2 µs a span, with its JSON |
| Leave the guide of a bare model uncompressed | About 8% of `regenerate`, by its profile |

**One core regenerates 190,000 spans a second, against the release's 490,000 and a target of a million.** The release lost more than that in writing JSON, so an export is quicker all the same.
[The figures of release 2416ff7](release-2416ff7-figures.md#files) have the times. The first 4 GB of a whole reference model took 25 s against 32, before values were decoded on the other cores too: making its guide and decoding its values come first.
Next we would write JSON on the other cores too, and try the repair only on blocks that need it.

`fit` found a file's requests, converted them and read them in turn, which was 70% of its time. Those now overlap, and ranges are merged on all cores.
Finding where a request ends is the slowest step that is left, at about 600 MB a second. A file of lines would not need it, but an indented file does.
