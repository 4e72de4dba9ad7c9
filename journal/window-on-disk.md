# A window waits on disk

This design was made on b28d206d, and the figures are of that commit, up to [the port](#the-port). Only its part on fingerprints and checkpoints is in use.

## The problem

Three edges of one core and 2 GiB took 300,000 spans/s with their cores 70% busy, and flagged every one of 1,261 services for `attribute counts`.
Chunks could already move to the disk ([S1](bugs/S1-leader-stalls-after-a-flood.md)), but still counted against the window's memory, because that also bounded the merge.
Fingerprints took 12 bytes a span, and 11 more once their file was prepared. So a second controller held each node to 48 bytes of memory for a span.

## Chunks

Each slot already has a bound, which is what one owner can merge. So the window needs no other: its logs may now be as large as all slots together.
What the disk has not taken still counts as memory, so a disk that is full, fails or hangs costs values and then pushes back, as before.
A disk that is only slow makes the shard wait, which the controller sees as a lower speed.

## Fingerprints

| Option | |
|---|---|
| Write pages out in the order that they came, and keep the table of traces | Not built. The table takes 26 to 51 bytes a trace, which is no gain for traces of one span. The seal would still have to sort everything |
| **Sort a run whenever 16 MiB have come, in the stored file's own format** | A run is searched as a stored file is, and the commit streams the runs into the store. The format already allowed any number of runs |

Fresh spans end in the same seconds as those of the latest runs, so each would cost a look-up in several. Each run therefore has a Bloom filter of its traces, which is asked once for a trace.
Each block of 2,048 fingerprints has a filter too, for spans of a trace that did come before, as most of a flood's retries are. Both take two bytes an entry, and match about one absent entry in 750.
They are made when a block is written or first read, so no format changed. The oldest go when they pass 64 MiB.

## What each change gained

`BenchmarkWindow` in `internal/edge/dedup` adds six million spans, and then as many late ones of the same traces. Old and new ran in turn, three times each, on one idle core.

| ns a span | Before | After |
|---|---|---|
| Fresh, with the making of the file | 97, 92, 96 | 99, 80, 123 |
| Late | 1,878, 1,747, 1,961 | 634, 630, 727 |

The filters then had their bits in one word, and three times as many false matches. Each of those reads and decodes a whole block. In real floods, look-ups in files took 0.3 to 0.9 s of an edge's minute. A measurement of release 732badbd had found 10.8, on a slower machine.

The chunks and the fingerprints were changed together, so the region's gain is not known for each. With both, the same three edges took 330,000 spans/s with no flag.
Their account for windows held 200 to 230 MB, where it had held 400 at 300,000. Of that, 64 MB is scratch data in memory, and up to 128 is the index.

**Cost.** Each span is written to the disk once more, unsynced, which is about 50 bytes. A node reserves that before it acknowledges. The filters fill their 64 MiB after some minutes, even when no span is late.

A checkpoint is now streamed from the scratch files too. It used to be copied whole, so a node that was short of memory made none.

## The port

By then, release 1672ed94 had gained filters of blocks of its own, with a bound on their memory. So the two designs had to be joined.

| Part | Taken from | Why |
|---|---|---|
| Runs in scratch files, their filters of traces, streamed checkpoints, and the wait for a slow disk | b28d206d | They are the gain |
| The filters of blocks | 1672ed94 | By design they match one absent hash in 12,000 and not one in 750, and a late span may ask dozens. They go when late spans stop, and a full set is not replaced, as look-ups go through the blocks in turn. A block now gets one when it is written, too |
| Chunks on disk count against the window's memory | 1672ed94 | That is still the only bound on a merge. The bound for each slot is part of b28d206d's model |
| The limit of 48 bytes of memory for each span of a window | 1672ed94 | It is part of the controller, and was not measured anew in a flood. So a small edge takes no more spans than before. It has more memory for their values |

`BenchmarkWindow` now writes to a real disk, and reports the live heap at the seal of six million spans. The two builds took turns on a 32-core machine with a load of about 45, so the times are rough.

| By run | Before | After |
|---|---|---|
| Heap at the seal, MB | 173, 173, 173 | 48, 48, 48 |
| Fresh, with the making of the file, ns a span | 118, 128, 127 | 136, 145, 110 |
| Late, ns a span | 985, 1,127, 1,004 | 695, 659, 589 |

The cost for fresh spans is within the noise, or up to about 17 ns. A whole region was not measured.

`TestAFileHasAllItsRuns` takes the place of `TestAFileHasWhatCameBeforeAndAfterItWasPrepared`, with the same checks, as a file is no longer prepared.

**Wrong at first.** Filters that were made while blocks were written stayed when the bound was lowered afterwards, which `TestLateSpansKeepToTheMemoryThatIsAllowed` showed.
b28d206d also ended a shard without telling the leader if a run failed for any reason but the disk's. Any such failure now has the shard replaced.
