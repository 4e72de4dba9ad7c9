# Checking a model before the raw data goes

## The problem

The commit deleted a window's segments on the word of the encoder, and the center confirmed a model that it could not decode. So a bug in an
encoder was a loss for good. A bug that gave an error stopped the region instead, as the leader retried the same input; a panic would
have taken down each node that replayed it. Both were found by reading. A profile whose checksum is right and whose tree does not add up then showed
it in the simulation: the first release panics.

## How much to check

One minute of the reference workload without profiles: 30 million spans, a file of 22.8 MB. CPU time with `GOMAXPROCS=2`, on a shared machine under heavy load.

| Check | CPU | A span | Finds |
|---|---|---|---|
| Checksums and the summary | 4 ms | 0 | Spans lost or doubled before the encoder, and damage |
| That, all names, paths and links, and 1 MiB of trees (chosen at first) | 1.2 to 1.5 s | 40 to 50 ns | Also any fault of a coder that is not rare, and every fault of counts in a small model |
| All trees, counts only (from the profile of the next row; not built) | about 6 s | 200 ns | Every fault of counts |
| The center's own tally | 11.5 to 12.6 s | 400 ns | Whatever would stop the center |

We built the last one first, guessing at 100 ns. It took an eighth of the edge's whole budget, and over 6 s of data age, on one node.
The second decodes every test's and small region's model whole, so the test suite has the strict check for free.

It left a hole: a rare fault of the tree coder in a large model passed, and values of attributes were not decoded at all. The center then refused the model, and kept refusing, since a mended decoder might read it.
That stopped the region's link, and in the end its intake. `pass_unreadable` was the way out: the center stores the file, shows the window as lost, and goes on. We did not make that
automatic after some time, since a center that is merely older or broken would then give up good windows.

## Letting the center be the check

No check at the edge is both whole and cheap, but the center decodes every tree anyway. All that was missing was the raw data, 20 s after the commit.
The same minute with profiles, a file of 46 MB, on a busy machine:

| Option | At the edge | Why, or why not |
|---|---|---|
| The sample above | 2.0 CPU-s, 65 ns a span, before the commit | The hole |
| Decode everything, at the leader or at each owner | 11.6 to 14 CPU-s, over 400 ns | A fifth of the edge's budget |
| Keep a plain model beside each real one | Not built | It is a second encoding of every window, and would save only counts |
| Undo the commit when the center refuses | Not built | It would have to restore cuts, files and the chain of hashes |
| **Hold the segments, and cut them again when the center refuses** | The summary and the profiles' totals | Chosen |

Cutting again is what already happens to a segment that a shard could not read. Deleting the window's fingerprints makes exactly its spans new again, since all others are in other windows' files.
So a withdrawal is one transaction, and the spans come back as late ones. It costs about 20 s more of segments on disk, and about 1.5 CPU-s at the center, which now also decodes all stacks and 1 MiB of values.
We first had it decode all values. That took 4.3 CPU-s of its 30, and its CPU is on the path of data age. So a rare fault of the values' coder in a large model still passes; it costs that service's regenerated traces for the window, and no count.

- **The center compared nothing.** A model that decoded to too few spans would have been applied. Entries now carry what the shards took.
- **Only a refusal withdraws.** Our first design let the leader withdraw what it could not decode. But the model may be crossing the link just then, to a center of a later build that can read it.
  That race is still possible between two centers of different builds; the center then marks the windows.
- **A cut link.** Segments cannot wait for hours, so after two windows the leader decodes the model itself. On a 2-core node that is a tenth of a minute's CPU, at the worst moment, so a busy region takes only the sample.
  What is left of the hole needs all three: a rare fault of a coder, a link that is down for two windows, and a region that is over 60% busy.
- **Disk.** Two more windows of segments would double what they take, so nothing is held once a third of the budget is used. The leader then takes the sample before the commit, as it used to. Decoding everything there added 7 to 10 s of data age on 2-core machines, whose 8 GiB disks are always that full at the reference load.
- **A window that took records from aside** cannot be made from its segments, and a plain one would fare no better a second time. Those are checked before the commit.

The first time that the center decoded stacks, it found an encoder that had been wrong for a quarter of an hour.

## What to do with a window that fails

Counts and percentiles need only names and the flat table, which a shard that is out of memory already uses. A *plain* service takes that path and no other.

| Where it fails | Who is made plain | Cost |
|---|---|---|
| An owner's merge | The services that a search by halves finds | Up to 40 more merges of one slot |
| A shard | The services of the trace or profile at hand; all of them after three rounds, or if none was at hand | A replay of that tenure |
| The plan, the assembly or the check | Everybody | A replay of the region |

We considered a `recover` around each service inside the merger. Its coders share state between services, so it would have had to undo a half-written block, and every later change
to the model would have had to keep that right. The search treats the merger as a black box, and needs one predicate from it.

A shard cannot carry on after a panic, nor start again under its old name, since owners may hold its chunks. It asks for a new tenure.

A deferred `Put` returns a half-used coder to its pool during a panic. Two collections empty the pools, which is crude, but is done in one place.

If the plain model fails too, the region keeps the raw data and pushes back. Going on would mean dropping acknowledged data.

## No more samples

A sender could reach the hole that the sample left, so every check that frees raw data is now whole. See [A5](bugs/A5-raw-data-freed-unproven.md).
