# Records as shapes and runs

## The problem

Walking a request and making its record took 1,200 to 1,400 ns a span in a whole edge, against a budget of 650. A shard then spent about 900 more to
decompress, cut and expand the records and to derive each span's row. A frame had 56 to 62 bytes a span, and a slice 82 to 99; the aim was 35.

**The budget and the 35 bytes were missed.** The path as a whole is a quarter faster, and slices are a third smaller. Frames are as large as before.

## The design

- **An attribute's id is a hash of its bytes as they came.** The walk hashes and checks it in loops without a branch, and the writer probes one table with that
  hash. Only the two or so a span that miss are read again. A value that senders write in two field orders gets two codes, which is harmless: the
  policy and the digests go by the pair's own hash.
- **A shape** is an operation, its keys in order, the values that the row reads, and the usual constants. A span has one code for all that. The row, the
  check for repeated keys, and the translation into the shard's numbers are each done once for a shape.
- **A run** is the spans of one trace, packed so that they need only the dictionary. A value that the trace's last span had takes 2 bits. A run is copied
  as it is from the frame to the slice to the shard's memory, and unpacked once, when its trace is due. So S2 is gone.

[Deriving rows](deriving-rows.md) had ruled out rows in the dictionary, at 230 bytes each. A shape is only a list of codes, about 35 bytes, and the
reader still derives the row, so old frames get rows and no writer's guess is part of one.

### Options that we only reckoned

| Option | Why not |
|---|---|
| Columns across a request, as a prototype had, at 35 bytes | It sent a whole batch to one owner. We cut by trace, so each slice would have to be unpacked and packed again. Its 35 bytes also left out digests, first uses, and defining entries again in each segment, which are 16 of our 56 |
| Take a shape's constants from its first span | Each writer would have other shapes, and a shard of 80 writers could not share them. The writer would also have to fetch the shape for each span. A fixed list of keys costs 2 bytes where it is wrong |
| Check only the attributes that the dictionary lacks | It would save about a tenth of the walk. But a request could then turn out malformed under the segment's lock, half written |

## Results

A third of a reference region's requests for 50 s, each inflated just before its walk, with a new segment every 15 s. The figures are of the second half, in ns of one thread's CPU a span.
Old and new ran at once on the same two vCPUs of a machine with a load over 100, three times. Inflating took 370 to 410 ns in both, which gives the scale.
"Before" is the earlier record, read into the shard's flat batches.

| | Before | After |
|---|---|---|
| Walk | 496, 536, 483 | 310, 306, 274 |
| Encode | 576, 604, 544 | 622, 591, 537 |
| Cut a slice | 82, 94, 84 | 31, 30, 27 |
| Unpack, with rows and the shard's numbers | 574, 650, 552 | 395, 393, 316 |
| Bytes in a frame; in a slice | 56.2; 81.9 | 56.4; 52.4 |

From the socket to the frame (`BenchmarkServer`), in µs a span, one run each and both at once. This includes the new [gunzip](gunzip.md), gRPC server and [JSON tokens](otlp-json.md).

| | Reference | over HTTP | Small batches | over HTTP | Fat | JSON |
|---|---|---|---|---|---|---|
| `2a0b32d` | 1.49 | 2.21 | 2.90 | 4.20 | 5.61 | 8.63 |
| Now | 1.04 | 1.52 | 2.74 | 3.37 | 4.99 | 4.07 |

That benchmark is a writer's first 20 s, when most values and shapes are new. Small batches and fat spans gain little there.

**What it costs.** A shard holds about 50 MB of templates and 50 MB of shapes for the reference workload, in place of the cache of derived rows. One that starts cold must first read
every shape's definition and derive its row: about 2.5 CPU-seconds in one replay. Without S2, long first uses take more room: a fat span has 107 bytes in a writer's
first seconds, where it had 75.

### Where the bytes are

| Span id | Trace id, and the rest of a run's start | Digests | Codes | Times | Definitions | Head | First uses | Choices | Parent | Inline shapes |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 | 9.8 | 7.5 | 7.1 | 5.3 | 4.7 | 4 | 3.7 | 2.9 | 2.8 | 0.7 |

A run has only 3 spans on average. Ids, digests, times and first uses are random, and make about 33 bytes.

## What was tried

I expected the first version to reach the prototype's speed. It was no faster than the old code at the writer. Each line is from runs side by side, scaled by the time to inflate.

| Idea | Result | Kept |
|---|---|---|
| Check every scalar type without a branch, and hash with masks | 160 instructions an attribute. Checking only strings, and hashing four overlapping windows, took a seventh off the walk | No |
| Hash in the loop that finds the attributes, and keep calls out of the loops over variables, so that nothing spills | A further sixth off the walk, encoding and unpacking, together with the next line | Yes |
| Load a group's slots in a loop of loads that nothing uses | Part of that gain | Yes |
| `PREFETCHT1` in assembly, just before the probes, or paced a group ahead | No gain, and 10% worse. The probes waited as long as without it | No |
| A filter of 64 KB, so that unique values skip the table | No gain, as [before](intake-speed.md#what-was-tried) | No |
| A table of half the size, 55% full | A quarter less waiting, and as much more for second probes | No |

A fifth of the writer's time is still the wait for its 2 MB table, at about three lines a span. That a filter and prefetching gain nothing, while a smaller table does, suggests that
page walks are the cost and not cache lines: a request touches nearly all 512 pages. These VMs have no counters to confirm it. The rest of the profile is flat.

[The second attempt](tables-by-service.md) gave each service a table.

## A fault that review found

The shard's catalog keeps one resource for each content. Rows were first derived from that one, though it might have come from a writer with other added dimensions.
A rolling restart that adds a dimension would have lost it until the catalog was renewed. A template now reads the resource of its own writer.
